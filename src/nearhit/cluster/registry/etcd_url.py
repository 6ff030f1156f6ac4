"""Where an etcd is and how to log in to it. The password is kept out of all that is printed."""

import os
import re
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from nearhit.errors import NearhitError

USER_VARIABLE = "NEARHIT_ETCD_USER"
PASSWORD_VARIABLE = "NEARHIT_ETCD_PASSWORD"
FORM = "etcd://HOST:PORT,HOST:PORT[/NAME], or etcds://... for TLS"

_START = re.compile(r"etcds?:/*|[a-z][a-z0-9+.-]*://", re.IGNORECASE)
_AT_IN_NAME = re.compile(r"[^@/]*:\d+/[^:]*")


class Login(NamedTuple):
    """An etcd user."""

    user: str
    password: str

    def __repr__(self) -> str:
        return f"Login({self.user!r})"


class EtcdUrl(NamedTuple):
    """A parsed URL. `text` is the URL without its login."""

    text: str
    tls: bool
    members: list[tuple[str, int]]
    name: str
    login: Login | None


def is_url(place: str) -> bool:
    """Whether a cluster's place is meant as a URL, even a wrong one, and not as a folder."""
    return bool(_START.match(place))


def split_login(url: str) -> tuple[str, Login | None]:
    """Take USER:PASSWORD@ out of a URL, whatever the password holds and even if it is malformed."""
    start = _START.match(url)
    if not start or "@" not in url or _AT_IN_NAME.fullmatch(url, start.end()):
        return url, None
    rest = url[start.end() :]
    for at in re.finditer("@", rest):
        login = rest[: at.start()]
        places = rest[at.end() :].replace(f",{login}@", ",")  # each member may repeat it
        if "@" not in places:
            break
    user, _, password = login.partition(":")
    return start[0] + places, Login(unquote(user), unquote(password))


def move_login_to_environment(argument: str) -> str:
    """A command-line argument without its etcd login, which child processes then inherit."""
    option, url = re.findall(r"(?s)^(--[\w-]+=|)(.*)", argument)[0]
    url, login = split_login(url)
    if login:
        os.environ[USER_VARIABLE] = login.user
        if login.password:
            os.environ[PASSWORD_VARIABLE] = login.password
    return str(option + url)


def parse(url: str) -> EtcdUrl:
    text, login = split_login(url)
    if login is None and (user := os.environ.get(USER_VARIABLE)):
        login = Login(user, "")
    if login and not login.password:
        login = Login(login.user, os.environ.get(PASSWORD_VARIABLE, ""))
    scheme, _, rest = text.partition("://")
    places, _, name = rest.partition("/")
    name = name.strip("/")
    members = []
    for place in places.split(","):
        try:
            parts = urlsplit(f"//{place}")
            host, port = parts.hostname, parts.port
        except ValueError:
            host = port = None
        if scheme not in ("etcd", "etcds") or not host or not port or "/" in name:
            raise NearhitError(f"{text!r} is neither a folder nor of the form {FORM}")
        members.append((host, port))
    return EtcdUrl(text, scheme == "etcds", members, name, login)
