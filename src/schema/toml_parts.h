// What the parts of a schema's TOML form are read and printed with.
#pragma once

#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "proto/table.pb.h"

namespace shellcube::schema {

std::unexpected<Error> FailAt(const toml::node& node, std::string_view cause, std::string remedy);
std::unexpected<Error> FailAtKey(const toml::node& node, std::string_view key,
                                 const std::vector<std::string>& known);

Result<std::string> ReadText(const toml::node& node);

template <class Message>
Status ReadList(const toml::node& node, Result<Message> (*read)(const toml::node&),
                google::protobuf::RepeatedPtrField<Message>& list) {
  if (!node.is_array()) return FailAt(node, "expected a list", "Put it in square brackets.");
  for (const toml::node& item : *node.as_array()) *list.Add() = SC_TRY(read(item));
  return {};
}

std::string Quote(const std::string& text);
std::string Key(const std::string& name);

std::string List(const auto& items, const auto& print) {
  const auto append = [&](std::string* out, const auto& item) { out->append(print(item)); };
  return "[" + absl::StrJoin(items, ", ", append) + "]";
}

// The table [dictionary], which must agree with the columns of `schema`.
Result<pb::DataDictionary> ReadDataDictionary(const toml::node& node,
                                              const pb::TableSchema& schema);
std::string PrintDataDictionary(const pb::DataDictionary& dictionary);

}  // namespace shellcube::schema
