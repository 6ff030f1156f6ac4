"""Any bytes as a member could send them, so that they get past the seal to the parser."""

from nearhit.wire import frames


def sealed(connection, data):
    """With a true mark after every head that is whole."""
    seal, data, out = connection.seals.sending, bytes(data), b""
    while len(data) >= frames.PREFIX.size:
        header_size, payload_size = frames.PREFIX.unpack_from(data)
        if len(data) < (middle := frames.PREFIX.size + header_size):
            break
        head, payload = data[:middle], data[middle : middle + payload_size]
        out += head + seal.mark(head, seal.digest([payload] if payload else [])) + payload
        data = data[middle + payload_size :]
    return out + data
