# Checksums beside PATH were dropped in silence

Found by a model tester of the input formats. Damaged rows were served when PATH was a link to the listed folder, or the list's names were taken inside it.

**Cause.** Paths were compared as text, and only from the list's folder. Whatever did not fit, or could not be read, "covered nothing".

**Fix.** Files are compared by their real paths, and lists are looked for on both sides of a link. A list named after PATH is also read from
inside it. So is any other list whose names fit nothing beside PATH, unless it is named after something else that exists, or other lists cover its
files: yesterday's list has the same names. A listed file is missed if any folder above it is in the input. A list that cannot be read or
parsed fails the publish, unless it is named after something else. Only a folder that may not be listed is passed over, and printed.

**Cost.** A list left from a deleted folder can refuse a good one that has no list of its own, until `--skip` names it.

**On the way.** I first took `SHA256SUMS`, which has no extension to remove, for a list named after an existing file: itself. The new tests showed that. Trying a list in other
encodings and line ends found nothing, but an empty one passed; it is now refused, like one that is cut inside a digest.

Tests: `RecordedSumsTest`.
