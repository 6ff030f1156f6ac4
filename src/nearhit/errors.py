"""The error that commands show to users without a traceback."""


class NearhitError(Exception):
    """Something the user can act on. The message names the cause and, if there is one, the fix."""
