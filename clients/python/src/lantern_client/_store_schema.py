"""The rules by which the LangChain and LlamaIndex stores read and declare their fields.

A store keeps each setting that the tenant has declared, also while that declaration is pending. It sends only the
declarations that change something, because a `PUT` replaces a pending declaration and can reindex a text field.
"""

from typing import Any

from ._blocking import Tenant
from .errors import LanternError
from .types import Schema, TenantDescription, VectorField

DEFAULT_LANGUAGE = "english"


class StoreSchema:
    """The text field and the vector field of one store."""

    def __init__(self, tenant: Tenant, text_field: str, vector_field: str) -> None:
        self._tenant = tenant
        self._text_field = text_field
        self._vector_field = vector_field
        self._active_schema: Schema = {"vectors": {}, "text": {}}
        # The incarnation, the drop generation and the vector fields at a time before `_active_schema` was read.
        self._cached_generation: tuple[object, ...] = ()

    def declare_fields(
        self, vector: VectorField | None, *, language: str | None = None, default_language: str = DEFAULT_LANGUAGE
    ) -> None:
        """Creates the tenant and declares the text field if they are missing, and the vector field if `vector` is set.

        `language` replaces the declared one, and `default_language` does not. A setting of `vector` that differs from
        the declared one is an error. This needs the `admin` scope only if it changes something.
        """
        try:
            description = self._tenant.describe()
        except LanternError as error:
            if error.code not in ("tenant_not_found", "forbidden"):
                raise
            # The reply to an empty schema is the description, and needs no `read` scope.
            description = self._tenant.put_schema()
        declarations = self._record_description(description)
        changes: Schema = {}
        declared_language = declarations["text"].get(self._text_field, {}).get("language")
        if self._text_field not in declarations["text"] or language not in (None, declared_language):
            changes["text"] = {self._text_field: {"language": language or default_language}}
        declared_vector = declarations["vectors"].get(self._vector_field)
        if vector and (new_vector := {"metric": "cosine", **(declared_vector or {}), **vector}) != declared_vector:
            # The node refuses to change an active declaration, but would replace a pending one.
            if declared_vector and self._vector_field not in self._active_schema["vectors"]:
                raise ValueError(f"the field {self._vector_field!r} is declared as {declared_vector}, not {vector}")
            changes["vectors"] = {self._vector_field: new_vector}  # type: ignore[dict-item]
        if changes:
            self._record_description(self._tenant.put_schema(changes))

    def read_vector_fields(self) -> set[str]:
        """Returns the names of the tenant's active and pending vector fields."""
        return self.read_vector_fields_with_position()[0]

    def read_vector_fields_with_position(self) -> tuple[set[str], int]:
        """Like `read_vector_fields`, and also returns the position at which the tenant had those fields."""
        description = self._tenant.describe()
        return set(self._record_description(description)["vectors"]), description["position"]

    def load_active_schema(self) -> Schema:
        """Returns the present schema for a vector search. A lookup, which needs no bucket request, checks the cache."""
        lookup = self._tenant._look_up_incarnation()
        generation = tuple(lookup.get(key) for key in ("incarnation", "vector_fields_generation", "vector_fields"))
        if generation != self._cached_generation or self._vector_field not in self._active_schema["vectors"]:
            pending_names = self.read_vector_fields() - self._active_schema["vectors"].keys()
            self._cached_generation = generation
            if self._vector_field in pending_names:
                raise ValueError(f"the stored values of the field {self._vector_field!r} are still being indexed")
        return self._active_schema

    def get_cached_schema(self) -> Schema:
        """Returns the active schema as it was last read, which serves for the results of a search."""
        return self._active_schema

    def _record_description(self, description: TenantDescription) -> Schema:
        """Caches the active schema, and returns the one that the tenant has once its indexing ends."""
        self._active_schema = schema = description["schema"]
        indexing: dict[str, Any] = dict(description.get("indexing", {}))
        vectors, text = (
            {name: progress[kind] for name, progress in indexing.items() if kind in progress}
            for kind in ("vector", "text")
        )
        return {"vectors": {**schema["vectors"], **vectors}, "text": {**schema["text"], **text}}
