"""TLS to etcd: the certificates to use, and failures that waiting does not mend."""

import os
import ssl
from typing import NoReturn

from nearhit.errors import NearhitError

CA_VARIABLE = "NEARHIT_ETCD_CACERT"
CERTIFICATE_VARIABLE = "NEARHIT_ETCD_CERT"
KEY_VARIABLE = "NEARHIT_ETCD_KEY"
_CLIENT_ADVICE = (
    f"set {CERTIFICATE_VARIABLE} and {KEY_VARIABLE} to a client certificate that it accepts"
)


def context() -> ssl.SSLContext:
    """Checks etcd's certificate and name against the given authority, or else the system's."""
    authority, certificate, key = (
        os.environ.get(name) or None for name in (CA_VARIABLE, CERTIFICATE_VARIABLE, KEY_VARIABLE)
    )
    try:
        made = ssl.create_default_context(cafile=authority)
    except OSError as error:
        raise NearhitError(f"cannot use {CA_VARIABLE}={authority}: {error.strerror}") from None
    if key and not certificate:
        raise NearhitError(f"{KEY_VARIABLE} is set, so {CERTIFICATE_VARIABLE} is needed too")
    if certificate:
        try:
            made.load_cert_chain(certificate, key, _refuse_passphrase)
        except OSError as error:
            raise NearhitError(
                f"cannot use {CERTIFICATE_VARIABLE}={certificate} with "
                f"{KEY_VARIABLE}={key or ''}: {error.strerror}"
            ) from None
    return made


def lasting_failure(error: Exception) -> str | None:
    """The cause and its remedy, if this error will come again on every attempt."""
    if isinstance(error, ssl.SSLCertVerificationError):
        return (
            f"its certificate is not trusted ({error.verify_message}); set {CA_VARIABLE} to the "
            "authority that signed it, and use a host name that it lists"
        )
    reason = getattr(error, "reason", None) or ""
    if "ALERT" in reason and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason):
        return f"it refused this client ({reason}); {_CLIENT_ADVICE}"
    return None


def advice(tls: bool) -> str:
    """For an etcd that closes connections without a word."""
    if tls:
        return f"if it has no TLS, write etcd://; if it has, {_CLIENT_ADVICE}"
    return "if it uses TLS, write etcds://"


def _refuse_passphrase() -> NoReturn:
    raise NearhitError(f"the key in {KEY_VARIABLE} has a passphrase, which nodes cannot be given")
