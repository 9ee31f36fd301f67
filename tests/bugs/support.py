class StillBrokenError(Exception):
    """The only failure that is expected, so that a broken set-up is not taken for the bug."""


def must_hold(promise: object, seen: object) -> None:
    if not promise:
        raise StillBrokenError(seen)
