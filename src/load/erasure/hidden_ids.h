// Tells a text id that has no facts yet from text that holds the id of somebody who has.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/transfer/files.h"
#include "load/session.h"

namespace shellcube::load {

// The tables whose facts a withdrawal from `tables` reaches. They point into `state`.
std::vector<const pb::Table*> WithFrozenCopies(const pb::State& state,
                                               std::span<const TableId> tables);

// Requires: the table's entity is text.
Status ForEachTextId(cluster::Files& files, const pb::Table& table,
                     const std::function<void(std::string_view)>& visit);

// Describes a stranger that looks the same as an id of the tables, is one with other punctuation,
// or has only such ids for words. So it does one that is punctuated as none of their ids is, if
// some of its words in a row spell one.
// Requires: the tables' entities are text, and they have none of the strangers.
Result<std::optional<std::string>> FindHiddenId(const Session& session,
                                                std::span<const TableId> tables,
                                                std::span<const std::string> strangers);

}  // namespace shellcube::load
