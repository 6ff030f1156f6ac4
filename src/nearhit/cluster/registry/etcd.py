"""The registry in etcd, through its JSON gateway, for machines that share no file system."""

import http.client
import itertools
import random
import re
import ssl
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from http import HTTPStatus
from typing import Any

import msgspec

from nearhit import waits
from nearhit.clock import awake
from nearhit.cluster.registry import etcd_tls, etcd_url
from nearhit.cluster.registry.base import (
    TAG_SIZE,
    Cursor,
    ForeignRows,
    Record,
    RegistryUnavailable,
    Unsealed,
    is_stretched,
    seal,
    unseal,
)
from nearhit.cluster.registry.etcd_login import Login
from nearhit.cluster.registry.etcd_url import PASSWORD_VARIABLE, USER_VARIABLE
from nearhit.errors import NearhitError
from nearhit.wire.sigpipe import without_sigpipe

_ATTEMPT_TIMEOUT = 2.0  # seconds for one member to answer before the next is asked
_RETURN_SECONDS = 0.5
"""How long a request waits for an etcd that is known to be away."""
_MAX_OPERATIONS = 100  # etcd allows 128 in a transaction
_TAGS = 256**TAG_SIZE - 1
_MARKS = 4096
_REFUSED = (400, 403)  # the request is wrong or forbidden, so no other member would take it
_FAILED_PRECONDITION = re.compile(rb'"code": *9\b')
"""Also status 400, but it is the member's state that is wrong, as a learner's is from etcd 3.6."""
_WANTS_LOGIN = re.compile(rb"user name is empty|invalid auth token|revision of auth store is old")
_DENIED = re.compile(rb"user name is empty|authentication failed|permission denied")
_CLOSED = (ConnectionResetError, BrokenPipeError, ssl.SSLError, http.client.BadStatusLine)

_NO_GATEWAY = (
    "it has no JSON gateway (status 404). Check that this is the client port of etcd 3.4 or later, "
    "and if etcd has a --config-file, add `enable-grpc-gateway: true` there and restart it"
)
_FULL = (
    "its database is full. Run `etcdctl compact` with the revision that `etcdctl endpoint status "
    "-w json` shows, then `etcdctl defrag --cluster` and `etcdctl alarm disarm`, and from then on "
    "start etcd with --auto-compaction-retention 1"
)

Json = dict[str, Any]


class _Unusable(http.client.HTTPException):
    """A member answered, but won't serve the request until someone has seen to it."""


@waits.on(waits.REGISTRY)
class EtcdRegistry:
    """A `Registry` at `etcd://HOST:PORT,HOST:PORT[/NAME]`, or with TLS at `etcds://...`.

    Every request is one transaction. It goes to one member after another until `timeout`. Once none
    has answered for so long, requests fail quickly while a single one waits for etcd's return.
    """

    def __init__(self, url: str, secret: bytes, timeout: float = 10.0) -> None:
        self.operations = 0
        self._url, tls, self._members, name, self._user = etcd_url.parse(url)
        self._tls = etcd_tls.context() if tls else None
        self._login = Login(self._log_in)
        self._has_served = False
        random.shuffle(self._members)  # spreads the nodes over the members
        self._current = 0
        self._tags = itertools.count(random.SystemRandom().randrange(_TAGS))
        self._secret = secret
        self._is_own: dict[str, bool] = {}
        self._timeout = timeout
        self._silence = ""
        """The error with which etcd was last given up, until it answers again."""
        self._probe: threading.Thread | None = None
        self._probing = threading.Lock()
        self._idle: list[tuple[int, http.client.HTTPConnection]] = []
        self._records, self._posts, self._roster, self._head = (
            f"/nearhit/{name or 'default'}/{part}"
            for part in ("records/", "posts/", "roster/", "head")
        )

    def get(self, key: str) -> Record | None:
        return self._read(self._records, key)

    def get_all(self, prefix: str) -> dict[str, Record]:
        answer, _ = self._transact(success=[{"request_range": _span(self._records + prefix)}])
        found = {_name(each, self._records): each for each in _found(answer)}
        return {key: Record(int(f["version"]), self._value(key, f)) for key, f in found.items()}

    def swap(self, key: str, version: int, value: bytes) -> bool:
        path = self._records + key
        write = _put(path, seal(self._secret, key, value))
        answer, in_doubt = self._transact(
            compare=[{"key": _text(path), "target": "VERSION", "version": version}],
            success=[write],
            failure=[{"request_range": {"key": _text(path)}}],
        )
        if answer.get("succeeded") or not in_doubt:
            return bool(answer.get("succeeded"))
        # An attempt that got no answer may be the very write that this one lost to.
        for found in _found(answer):
            if int(found["version"]) == version + 1:
                return bool(found["value"] == write["request_put"]["value"])
        raise RegistryUnavailable(f"etcd at {self._url} did not say whether {key!r} was written")

    def post(self, key: str, value: bytes) -> None:
        self._transact(success=[_put(self._posts + key, seal(self._secret, key, value))])

    def peek(self, key: str) -> bytes | None:
        record = self._read(self._posts, key)
        return None if record is None else record.value

    def keys(self, prefix: str) -> list[str]:
        answer, _ = self._transact(
            success=[
                {"request_range": _span(part + prefix) | {"keys_only": True}}
                for part in (self._records, self._posts)
            ]
        )
        swapped = {_name(found, self._records) for found in _found(answer, 0)}
        return sorted(swapped | {_name(found, self._posts) for found in _found(answer, 1)})

    def delete(self, prefix: str) -> None:
        spans = (_span(part + prefix) for part in (self._records, self._posts))
        self._transact(success=[{"request_delete_range": span} for span in spans])

    def publish(self, rows: Mapping[str, bytes]) -> None:
        puts = [_put(self._roster + row, seal(self._secret, row, rows[row])) for row in rows]
        for start in range(0, len(puts), _MAX_OPERATIONS):
            tag = next(self._tags) % _TAGS + 1
            marks = [_put(key, tag.to_bytes(TAG_SIZE)) for key in (self._head, self._mark(tag))]
            self._transact(success=[*puts[start : start + _MAX_OPERATIONS], *marks])

    def withdraw(self, row: str) -> None:
        self._transact(success=[{"request_delete_range": {"key": _text(self._roster + row)}}])

    def changes(self, cursor: int) -> tuple[int, dict[str, bytes]]:
        since = {"min_mod_revision": Cursor.of(cursor).position + 1}
        cursor, answer = self._if_changed(cursor, _span(self._roster) | since)
        return cursor, self._own_rows(_found(answer)) if answer else {}

    def latest(self, cursor: int, counted: str) -> tuple[int, int]:
        cursor, answer = self._if_changed(
            cursor, _span(self._roster + counted) | {"count_only": True}
        )
        return cursor, int(
            answer["responses"][0]["response_range"].get("count", 0) if answer else 0
        )

    def first_rows(self, prefix: str, count: int) -> dict[str, bytes]:
        span = _span(self._roster + prefix) | {"limit": count}
        return self._own_rows(_found(self._transact(success=[{"request_range": span}])[0]))

    def reseal(self, edit: Callable[[bytes], bytes]) -> None:
        """Write again, through `edit`, each value that was sealed with the unstretched secret."""
        for part in self._records, self._posts, self._roster:
            for found in _found(self._transact(success=[{"request_range": _span(part)}])[0]):
                key = _name(found, part)
                if is_stretched(self._secret, key, b64decode(found.get("value", ""))):
                    continue
                as_read = {
                    "key": found["key"],
                    "target": "MOD",
                    "mod_revision": found["mod_revision"],
                }
                with suppress(Unsealed):
                    sealed = seal(self._secret, key, edit(self._value(key, found)))
                    self._transact(compare=[as_read], success=[_put(part + key, sealed)])

    def _if_changed(self, cursor: int, span: Json) -> tuple[int, Json | None]:
        """The next cursor, and an answer for the `span` if the roster has moved on from this."""
        # The head key spares etcd a scan of the roster when nothing has changed.
        head, known = {"key": _text(self._head)}, Cursor.of(cursor)
        tagged = head | {"target": "VALUE", "value": _text(known.tag.to_bytes(TAG_SIZE))}
        answer, _ = self._transact(
            compare=[head | {"target": "MOD", "mod_revision": known.position}]
            + [tagged] * bool(known.tag),
            failure=[
                {"request_range": span},
                {"request_range": head},
                {"request_range": {"key": _text(self._mark(known.tag))}},
            ],
        )
        if answer.get("succeeded"):
            return cursor, None
        latest, mark = _written(answer, 1), _written(answer, 2)
        vanished = known.tag and mark != known and mark.position <= known.position
        if latest.position < known.position or vanished:
            return 0, None
        return latest.number, answer

    def _own_rows(self, changed: list[Json]) -> dict[str, bytes]:
        """The rows that a node with a wrong secret wrote as it started don't stop the others."""
        rows = {}
        for found in changed:
            row = _name(found, self._roster)
            with suppress(Unsealed):
                rows[row] = self._value(row, found)
            self._is_own[row] = row in rows
        known = self._is_own.copy()
        if 2 * len(foreign := [row for row in known if not known[row]]) > len(known):
            raise ForeignRows(foreign)
        return rows

    def _mark(self, tag: int) -> str:
        """The key that shows, until a later write takes it, that the write with this tag stands."""
        return f"{self._head}/{tag % _MARKS}"

    def _read(self, part: str, key: str) -> Record | None:
        answer, _ = self._transact(success=[{"request_range": {"key": _text(part + key)}}])
        for found in _found(answer):
            return Record(int(found["version"]), self._value(key, found))
        return None

    def _value(self, key: str, found: Json) -> bytes:
        return unseal(self._secret, key, b64decode(found.get("value", "")))

    def _transact(self, **transaction: list[Json]) -> tuple[Json, bool]:
        """The answer, and whether an earlier attempt went unanswered and may have taken effect."""
        if self._silence:
            self._await_return()
        return self._try_members(transaction)

    def _await_return(self) -> None:
        """A caller that waited the whole `timeout` could tell of no progress meanwhile."""

        def probe() -> None:
            try:
                self._try_members({"success": [{"request_range": {"key": _text(self._head)}}]})
            except NearhitError as error:
                self._silence *= isinstance(error, RegistryUnavailable)

        with self._probing:
            if not (self._probe and self._probe.is_alive()):
                self._probe = threading.Thread(target=probe, name="etcd", daemon=True)
                self._probe.start()
        self._probe.join(_RETURN_SECONDS)
        if silence := self._silence:
            raise RegistryUnavailable(silence)

    def _try_members(self, transaction: dict[str, list[Json]]) -> tuple[Json, bool]:
        self.operations += 1
        body = msgspec.json.encode(transaction)
        deadline = awake() + self._timeout
        in_doubt = False
        attempts = 0
        refusing: set[int] = set()
        unusable: dict[int, str] = {}
        while True:
            member, connection = self._connection()
            # An overloaded etcd needs more time and fewer requests, not the same ones again.
            patience = min(_ATTEMPT_TIMEOUT * 2**attempts, max(deadline - awake(), 0.1))
            try:
                with without_sigpipe():
                    if connection.sock is None:
                        connection.connect()
                    connection.sock.settimeout(patience)
                    was_in_doubt, in_doubt = in_doubt, True
                    answer = self._request(member, connection, body, patience)
                self._idle.append((member, connection))
                self._has_served, self._silence = True, ""
                return answer, was_in_doubt
            except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
                connection.close()
                self._current = (member + 1) % len(self._members)
                if self._tls and self._has_served:
                    with suppress(NearhitError):  # the files may have been renewed
                        self._tls = etcd_tls.context()
                if cause := etcd_tls.lasting_failure(error):
                    refusing.add(member)
                    if len(refusing) == len(self._members) and not self._has_served:
                        raise NearhitError(f"cannot use etcd at {self._url}: {cause}") from None
                if isinstance(error, _Unusable):
                    unusable[member] = str(error)
                    # One that has served before may be mended, and running jobs wait for that.
                    never = list(unusable.values()) == [_NO_GATEWAY] * len(self._members)
                    if never and not self._has_served:
                        raise NearhitError(f"cannot use etcd at {self._url}: {error}") from None
                if awake() > deadline:
                    if unusable:
                        self._silence = ""  # it may still serve reads
                        raise RegistryUnavailable(
                            f"cannot use etcd at {self._url}: {unusable.popitem()[1]}"
                        ) from None
                    if not cause and isinstance(error, _CLOSED):
                        cause = f"{error}; {etcd_tls.advice(bool(self._tls))}"
                    self._silence = silence = (
                        f"etcd at {self._url} gave no answer in {self._timeout:g} s: "
                        f"{cause or error}"
                    )
                    raise RegistryUnavailable(silence) from None
                attempts += 1
                time.sleep(random.uniform(0, min(0.02 * 2**attempts, 1.0)))

    def _request(
        self, member: int, connection: http.client.HTTPConnection, body: bytes, seconds: float
    ) -> Json:
        login = self._login
        if login.is_doubted:
            _, content = _post(connection, "kv/txn", b"{}", "")
            if _WANTS_LOGIN.search(content) or b'"header"' in content:
                login.note_etcd_is_well()
        status, content = self._post_with(token := login.token, connection, body)
        if status != HTTPStatus.OK and self._user and _WANTS_LOGIN.search(content):
            login.renew(token, member, seconds)
            status, content = self._post_with(login.token, connection, body)
        return self._answer(connection, status, content)

    def _post_with(
        self, token: str, connection: http.client.HTTPConnection, body: bytes
    ) -> tuple[int, bytes]:
        try:
            answer = _post(connection, "kv/txn", body, token)
        except TimeoutError:
            self._login.note_silence(token)
            raise
        self._login.note_answer()
        return answer

    def _log_in(self, member: int, seconds: float) -> str:
        assert self._user
        body = msgspec.json.encode({"name": self._user[0], "password": self._user[1]})
        with closing(self._connect_to(*self._members[member])) as connection, without_sigpipe():
            connection.connect()
            connection.sock.settimeout(seconds)
            status, content = _post(connection, "auth/authenticate", body, "")
            if b"authentication is not enabled" in content:  # so it refuses every token
                return ""
            return str(self._answer(connection, status, content)["token"])

    def _answer(self, connection: http.client.HTTPConnection, status: int, content: bytes) -> Json:
        if status == HTTPStatus.OK:
            return msgspec.json.decode(content, type=Json)
        if status == HTTPStatus.NOT_FOUND:
            raise _Unusable(_NO_GATEWAY)
        if b"database space exceeded" in content:
            raise _Unusable(_FULL)
        reason = content[:200].decode(errors="replace").strip()
        if _FAILED_PRECONDITION.search(content):
            raise _Unusable(f"it refused a request: {reason}")
        if not self._user and _WANTS_LOGIN.search(content):
            reason = f"it needs a login; set {USER_VARIABLE} and {PASSWORD_VARIABLE}"
        elif status not in _REFUSED or _WANTS_LOGIN.search(content):
            raise http.client.HTTPException(f"status {status}: {reason}")
        if self._has_served and _DENIED.search(content):  # its operator may yet mend that
            raise _Unusable(f"it refused a request: {reason}")
        connection.close()
        raise NearhitError(f"etcd at {self._url} refused a request: {reason}")

    def _connection(self) -> tuple[int, http.client.HTTPConnection]:
        while True:
            current = self._current
            try:
                member, connection = self._idle.pop()
            except IndexError:
                return current, self._connect_to(*self._members[current])
            if member == current:
                return member, connection
            connection.close()

    def _connect_to(self, host: str, port: int) -> http.client.HTTPConnection:
        if self._tls is None:
            return http.client.HTTPConnection(host, port, timeout=_ATTEMPT_TIMEOUT)
        return http.client.HTTPSConnection(host, port, timeout=_ATTEMPT_TIMEOUT, context=self._tls)


def _post(
    connection: http.client.HTTPConnection, path: str, body: bytes, token: str
) -> tuple[int, bytes]:
    # Without `Accept`, etcd takes its gateway's own certificate for the user.
    headers = dict.fromkeys(("Content-Type", "Accept"), "application/json")
    headers |= {"Authorization": token} if token else {}
    connection.request("POST", f"/v3/{path}", body, headers)
    response = connection.getresponse()
    return response.status, response.read()


def _text(data: str | bytes) -> str:
    return b64encode(data.encode() if isinstance(data, str) else data).decode()


def _put(key: str, value: bytes) -> Json:
    return {"request_put": {"key": _text(key), "value": _text(value)}}


def _span(prefix: str) -> Json:
    return {"key": _text(prefix), "range_end": _text(prefix.encode() + b"\xff")}  # never in UTF-8


def _found(answer: Json, index: int = 0) -> list[Json]:
    return list(answer["responses"][index]["response_range"].get("kvs", ()))


def _written(answer: Json, index: int) -> Cursor:
    """Of the write that last set a key to its tag."""
    for found in _found(answer, index):
        return Cursor(int(found["mod_revision"]), int.from_bytes(b64decode(found.get("value", ""))))
    return Cursor(0)


def _name(found: Json, part: str) -> str:
    return b64decode(found["key"]).decode().removeprefix(part)
