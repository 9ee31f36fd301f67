"""A second implementation of the datagrams' keys and seals, from src/wire/README.md, FIPS 197 and SP 800-38D.

It shares no code with Sheaf or with a cipher library. It prints the values that
src/wire/sealer_test.cc holds.
"""

import hmac
import struct


def times(a: int, b: int) -> int:
    """In AES's field."""
    product = 0
    for bit in range(8):
        product ^= a * (b >> bit & 1)
        a = (a << 1) ^ (0x11B if a & 0x80 else 0)
    return product


def substitute(byte: int) -> int:
    inverse = next((other for other in range(256) if times(byte, other) == 1), 0)
    spread = inverse ^ inverse << 1 ^ inverse << 2 ^ inverse << 3 ^ inverse << 4
    return (spread ^ spread >> 8 ^ 0x63) & 0xFF


S_BOX = bytes(map(substitute, range(256)))


def xor(a: bytes, b: bytes) -> bytes:
    return bytes(x ^ y for x, y in zip(a, b, strict=False))


def aes_128(key: bytes, block: bytes) -> bytes:
    state, constant = xor(block, key), 1
    for turn in range(10):
        word = xor((key[13:] + key[12:13]).translate(S_BOX), bytes([constant, 0, 0, 0]))
        words = [word := xor(word, key[at : at + 4]) for at in range(0, 16, 4)]
        key, constant = b"".join(words), times(constant, 2)
        state = bytes(S_BOX[state[5 * at % 16]] for at in range(16))
        if turn < 9:
            columns = [state[at : at + 4] * 2 for at in range(0, 16, 4)]
            state = bytes(
                times(c[i], 2) ^ times(c[i + 1], 3) ^ c[i + 2] ^ c[i + 3] for c in columns for i in range(4)
            )
        state = xor(state, key)
    return state


def gcm(key: bytes, nonce: bytes, associated: bytes, text: bytes) -> bytes:
    stream = b"".join(aes_128(key, nonce + (n + 1).to_bytes(4)) for n in range(len(text) // 16 + 2))
    sealed = xor(text, stream[16:])
    hashed = b"".join(part + bytes(-len(part) % 16) for part in (associated, sealed))
    hashed += struct.pack(">QQ", 8 * len(associated), 8 * len(sealed))
    digest, hash_key = 0, int.from_bytes(aes_128(key, bytes(16)))
    for at in range(0, len(hashed), 16):
        factor, power, digest = digest ^ int.from_bytes(hashed[at : at + 16]), hash_key, 0
        for bit in reversed(range(128)):
            digest ^= power * (factor >> bit & 1)
            power = (power >> 1) ^ (0xE1 << 120) * (power & 1)
    return sealed + xor(digest.to_bytes(16), stream)


def expand(key: bytes, label: bytes, data: bytes) -> bytes:
    return hmac.digest(key, label + b"\0" + data + b"\1", "sha256")


def vectors() -> dict[str, bytes]:
    secret, sender = bytes(range(8, 40)), bytes(range(100, 116))
    permit = bytes(range(8)) + struct.pack("<QQQq", 7, 11, 12, 2_000_000_000)
    host = bytes(10) + b"\xff\xff" + bytes([192, 0, 2, 1])
    texts = b"".join(bytes([len(text)]) + text for text in (b"ranker", b"ctr", b"0.3.0"))
    the_pass = struct.pack("<QQq", 21, 12, 1_900_000_000) + host + b"\0" + texts
    keys = expand(
        expand(expand(secret, b"sheaf issuer", permit), b"sheaf pass", the_pass), b"sheaf keys", sender
    )
    call = struct.pack("<HHI", 0x01D5, len(the_pass), 1) + permit + sender + the_pass
    nonce = b"\0\0\x08" + b"\x07" * 9  # The one after ff ff 07 07 ...
    reply = bytes(range(200, 220)) + nonce
    return {
        "call": call + gcm(keys[:16], struct.pack("<I8x", 1), call, b"the rows of IDs 1, 2 and 3"),
        "reply": reply + gcm(keys[16:], nonce, reply, b"here they are, all three"),
    }


if __name__ == "__main__":
    for name, value in vectors().items():
        print(name, value.hex())
