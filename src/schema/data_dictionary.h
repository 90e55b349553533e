// What a schema says about its table for people: descriptions, units, the order of members, and
// named measures.
#pragma once

#include <string>
#include <string_view>

#include "schema/schema.h"

namespace shellcube::schema {

using Description = pb::DataDictionary::Entry;
using Descriptions = google::protobuf::RepeatedPtrField<Description>;

// An empty one, if none has that name.
const Description& DescriptionOf(const Descriptions& entries, std::string_view name);

// As SQL comments. Empty if there is nothing to say.
std::string TableComment(const pb::TableSchema& schema);
std::string ColumnComment(const pb::TableSchema& schema, const ColumnRef& column);

}  // namespace shellcube::schema
