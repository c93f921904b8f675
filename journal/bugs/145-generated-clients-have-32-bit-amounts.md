# 145. A generated client had 32-bit amounts

**How it showed.** With a Go client from openapi-generator, a top-up from a reserve of 10^12 was paid, and the call returned an error, since the balance overflowed an `int32`.
Before that, the generator refused the description for its nameless licence, and the Go did not compile.

**Cause.** Integers had no format, or `uint64`, and the generator gives 64 bits only to `int64`. The description was tested by a validator and by Schemathesis, but never by a generated client.
`NewHold` collided with the constructor of `Hold`, the values of enums with one another, and the union `Time` with the generator's own type.
The generated code also refuses any field that it does not know, so the first upgrade to add one would have turned every payment's answer into an error.

**Fix.** `http::generators` passes over the whole description, so that a new field or schema needs no annotation. The two unions became plain types with `allowEmptyValue`.

**Cost.** The request bodies' schemas have new names, such as `HoldRequest`. Requests and answers are unchanged, and so are the names in the Python and TypeScript packages.

**Tests.** `every_integer_in_the_description_is_an_int64`, and `a_generated_go_client_compiles_and_pays_beyond_32_bits`. The Java client was generated and read, but not compiled.
