"""The encodings under "Conventions" in docs/format.md."""

import io
import struct
from types import SimpleNamespace

# The values of an omitted field.
OMITTED_VALUES = bytes(16)


class FieldReader(io.BytesIO):
    def read_fixed(self, code, count=1):
        return struct.unpack(f"<{count}{code}", self.read(count * struct.calcsize(code)))

    def read_int(self):
        byte = self.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * self.read_int()

    def read_ints(self, count):
        return tuple(self.read_int() for _ in range(count))

    def read_bytes(self):
        return self.read(self.read_int())

    def read_list(self, read_element):
        return [read_element() for _ in range(self.read_int())]

    def read_struct(self, names, **types):
        """`names` are the fields in order. Each is an int unless `types` has a function that reads it."""
        return SimpleNamespace(**{name: types.get(name, self.read_int)() for name in names.split()})

    def read_pair(self):
        return self.read_ints(2)

    def read_raw_record(self):
        """Returns the values of each field of a tagged record by its key."""
        return {key: self.read_bytes() for key in iter(self.read_int, 0)}

    def read_record(self, *fields, **types):
        """Reads a tagged record. `fields` has the names of the values of each tag, from 1 on.

        Each value is an int unless `types` has a function that reads it from a FieldReader.
        """
        values_by_tag = {key // 2: values for key, values in self.read_raw_record().items()}
        record = SimpleNamespace()
        for tag, names in enumerate(fields, 1):
            values = values_by_tag.pop(tag, None)
            reader = FieldReader(OMITTED_VALUES if values is None else values)
            for name in names.split():
                setattr(record, name, types.get(name, FieldReader.read_int)(reader))
            assert values is None or reader.read() == b""
        assert values_by_tag == {}
        return record


def make_list_reader(read_element):
    return lambda reader: reader.read_list(lambda: read_element(reader))


def encode_int(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_int(value // 128)


def encode_raw_record(values_by_key):
    """The inverse of FieldReader.read_raw_record()."""
    return b"".join(encode_int(key) + encode_int(len(values)) + values
                    for key, values in sorted(values_by_key.items())) + b"\0"
