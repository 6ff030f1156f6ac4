"""The error that commands show to users without a traceback."""

import os
from collections.abc import Iterator
from contextlib import contextmanager


class NearhitError(Exception):
    """Something the user can act on. The message names the cause and, if there is one, the fix."""

    def __str__(self) -> str:
        """Text that a record can hold: a name's bytes that are not UTF-8 are shown as `\\xe9`."""
        return super().__str__().encode(errors="surrogateescape").decode(errors="backslashreplace")


@contextmanager
def refusing_other_encodings() -> Iterator[None]:
    """Explain why a name from the command line or the file system could not go into a record,
    or a name from a file or a program could not be passed to the file system."""
    try:
        yield
    except UnicodeEncodeError as error:
        if error.encoding != "utf-8":
            raise NearhitError(
                f"{error.object[-300:]!a} can't be written in this locale's encoding "
                f"({error.encoding}); set PYTHONUTF8=1 in the environment, or use a UTF-8 locale"
            ) from None
        raise NearhitError(
            f"{error.object[-300:]} is not UTF-8, which nearhit needs of the names that it "
            "records; rename it, for example with convmv"
        ) from None


def check_recordable(*names: str) -> None:
    """Refuse such a name before any work is done."""
    with refusing_other_encodings():
        for name in names:
            name.encode()
            os.fsencode(name)
