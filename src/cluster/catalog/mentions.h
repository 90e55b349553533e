// Finds the ids that a value of any SQL type may hold, such as an array, a document or bytes.
//
// Text ids are kept as hashes, so they can't be searched for. Instead each stretch of the value's
// text that lies between two separators is offered in turn, with its quoting undone.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

namespace shellcube::cluster {

// Is given what may be an id, with the scalar type that would print it so.
using MentionTest = absl::FunctionRef<bool(std::string_view type, std::string_view text)>;

// Requires: `digits` are 32 hexadecimal ones.
std::string PrintedUuid(std::string digits);

// `text` is as PostgreSQL prints a value of `type`.
bool AnyMention(std::string_view type, std::string_view text, MentionTest test);

}  // namespace shellcube::cluster
