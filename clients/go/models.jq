# Writes Go's types from the schemas. A field that may be absent is a pointer, a slice or a map, and only nil is left out.
# A new token's lists are pointers too. Without one it is good for every account, which a list that has stayed empty must not mean.
def name: [splits("_") | if . == "id" then "ID" else (.[:1] | ascii_upcase) + .[1:] end] | join("");
def comment: [(.description // empty) | split("\n")[] | select(startswith("|") | not) | "// \(.)\n"] | join("");
def plain: if .oneOf then first(.oneOf[] | select(.type != "null")) else . end;
def kind: first([.type] | flatten[] | select(. != "null"));
def may_be_null: [.type, .oneOf[]?.type] | flatten | any(. == "null");

def go_type:
  plain
  | if ."$ref" then ."$ref" | ltrimstr("#/components/schemas/")
    elif kind == "array" then "[]" + (.items | go_type)
    elif kind == "object" then "map[string]" + (.additionalProperties | go_type)
    else {integer: "int64", string: "string", boolean: "bool"}[kind] // error("no Go type for \(.)")
    end;

# Those of a part of `allOf` are written out, since one may have the name of that part.
def fields($schemas; $type):
  if ."$ref" then $schemas[go_type] | fields($schemas; $type)
  elif .allOf then [.allOf[] | fields($schemas; $type)] | join("")
  else
    .required as $required
    | [.properties | to_entries[] | .key as $key | .value
      | (may_be_null or ($key | IN($required[]?) | not)) as $is_optional
      | (go_type | if $is_optional and ($type == "NewToken" or (test("^(\\[|map)") | not)) then "*" + . else . end) as $held
      | "\(comment)\($key | name) \($held) `json:\"\($key)\(if $is_optional then ",omitzero" else "" end)\"`\n"]
    | join("")
  end;

.components.schemas as $schemas
| "// Code generated from the OpenAPI description by clients/generate. DO NOT EDIT.\n\npackage pennyrail\n",
  ($schemas | to_entries[] | .key as $type | .value
    | comment + if .enum then "type \($type) string\n\nconst (\n\([.enum[] | "\($type)\(name) \($type) = \"\(.)\"\n"] | join("")))\n"
      elif .allOf or .properties then "type \($type) struct {\n\(fields($schemas; $type))}\n"
      else "type \($type) = \(go_type)\n"
      end),
  "var statuses = map[Code]int{\n\([$statuses | to_entries[] | "\"\(.key)\": \(.value),\n"] | join(""))}\n",
  "var rejections = []Code{\n\([$schemas.RejectionCode.enum[] | "\"\(.)\",\n"] | join(""))}"
