"""Certificates for a local etcd."""

import subprocess


def certify(folder, name, authority=None, field="O"):
    words = ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    words += ["-subj", f"/{field}={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt"]
    if authority:
        words += ["-CA", f"{authority}.crt", "-CAkey", f"{authority}.key"]
        words += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    else:
        words += ["-addext", "keyUsage=keyCertSign"]
    subprocess.run(["openssl", *words], cwd=folder, check=True, capture_output=True)
