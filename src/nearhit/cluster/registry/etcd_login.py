"""One client's token for etcd. See journal/bugs/cluster/a-stall-started-a-storm-of-logins.md.

A login costs etcd about 80 ms of a core, even if its client has stopped waiting. So a token is kept
until it is known to be bad, and a login that is under way is waited for and not made again.
"""

import random
import threading
from collections.abc import Callable
from concurrent.futures import Future

_LOGIN_SECONDS = 60.0, 120.0
"""A login's limit lies between these, so that clients don't all try again together."""


class Login:
    """Thread-safe. `log_in(member, seconds)` gets a new token from that member of etcd."""

    def __init__(self, log_in: Callable[[int, float], str]) -> None:
        self.token = ""
        self._log_in = log_in
        self._unanswered = self._on_trial = ""
        self._under_way: dict[int, Future[None]] = {}
        self._lock = threading.Lock()

    @property
    def is_doubted(self) -> bool:
        """Whether the token's last request went unanswered.

        Either etcd is in trouble, or it has been restored: it never answers a token from its lost
        future. A request without the token tells which.
        """
        return bool(self.token) and self._unanswered == self.token

    def note_etcd_is_well(self) -> None:
        """It has just answered a request without a token, so the token gets one more chance."""
        self._on_trial = self._unanswered

    def note_answer(self) -> None:
        self._unanswered = self._on_trial = ""

    def note_silence(self, token: str) -> None:
        self._unanswered = token
        if self._on_trial == token == self.token:
            self.token = ""

    def renew(self, refused: str, member: int, seconds: float | None) -> None:
        """Replace that token. After a `TimeoutError` the login goes on, for a later call."""
        with self._lock:
            if self.token not in (refused, ""):
                return
            login = self._under_way.get(member)
            if login is None or login.done():
                login = self._under_way[member] = Future()
                threading.Thread(target=self._run, args=(member, login), daemon=True).start()
        try:
            login.result(seconds)
        except TimeoutError:
            raise TimeoutError("the login timed out") from None

    def _run(self, member: int, login: Future[None]) -> None:
        try:
            self.token = self._log_in(member, random.uniform(*_LOGIN_SECONDS))
        except Exception as error:
            login.set_exception(error)
        else:
            login.set_result(None)
