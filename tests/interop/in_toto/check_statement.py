"""Checks `hearth export` on stdin with the in-toto project's library.

Usage: check_statement.py PACKAGE_NAME BLOB_ID
"""

import json
import struct
import sys

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from google.protobuf import json_format  # type: ignore[import-untyped, unused-ignore]
from in_toto_attestation.predicates.provenance.v1.provenance_pb2 import Provenance
from in_toto_attestation.v1 import statement_pb2
from in_toto_attestation.v1.resource_descriptor import ResourceDescriptor
from in_toto_attestation.v1.statement import Statement

MIN_WITNESS_COUNT = 3
# Version 2, level `base`, success, and one output with the default name.
RECORD_INFIX = struct.pack("<BBBIB", 2, 0, 0, 1, 0)


def check_statement(text: str, package_name: str, blob_id: str) -> None:
    # The protobuf parser refuses unknown fields and wrong types.
    statement = json_format.Parse(text, statement_pb2.Statement())
    Statement.copy_from_pb(statement).validate()
    assert statement.predicate_type == "https://slsa.dev/provenance/v1"
    [subject] = statement.subject
    assert (subject.name, dict(subject.digest)) == (package_name, {"blake3": blob_id})

    provenance = json_format.ParseDict(json.loads(text)["predicate"], Provenance())
    definition, details = provenance.build_definition, provenance.run_details
    assert definition.build_type and definition.external_parameters and details.builder.id
    assert definition.resolved_dependencies
    for descriptor in [*definition.resolved_dependencies, *details.byproducts]:
        ResourceDescriptor.copy_from_pb(descriptor).validate()

    witnesses = [each for each in details.byproducts if each.name.startswith("witness/")]
    assert len({witness.name for witness in witnesses}) >= MIN_WITNESS_COUNT
    for witness in witnesses:
        annotations = json_format.MessageToDict(witness)["annotations"]
        key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(annotations["key"]))
        key.verify(bytes.fromhex(annotations["signature"]), witness.content)
        action_id = bytes.fromhex(details.metadata.invocation_id)
        assert action_id + RECORD_INFIX + bytes.fromhex(blob_id) in witness.content


if __name__ == "__main__":
    check_statement(sys.stdin.read(), sys.argv[1], sys.argv[2])
