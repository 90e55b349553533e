// The tables that analysts make from facts, as the state has them. No I/O.
// See docs/internals/derived-tables.md.
#pragma once

#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "base/error.h"
#include "proto/state.pb.h"

namespace shellcube::code {
inline constexpr std::string_view kOverQuota = "53400";
inline constexpr std::string_view kNameTaken = "42P07";
}  // namespace shellcube::code

namespace shellcube::cluster {

template <class StateOrBackup>
auto DerivedTables(const StateOrBackup& state) {
  return state.tables() | std::views::filter(&pb::Table::has_derived);
}

// In SQL's order.
std::vector<const pb::ColumnSchema*> ColumnsInOrder(const pb::Table& table);

// Also as its schema's name, which messages use.
void SetDefinition(pb::Table& table, pb::DerivedDefinition definition);

// Enough for a scan of so many rows to be parallel, and at most as many as the facts have.
std::uint32_t SlicesOfDerived(const pb::State& state, const pb::Table& table, std::uint64_t rows);

// Gives it empty shards, with homes, that suit so many rows.
void MakeEmpty(const pb::State& state, pb::Table& table, std::uint64_t rows);

// Null if it has been dropped.
const pb::Table* FindSource(const pb::State& state, const pb::DerivedSource& source);

// Adds what another statement has read. A policy stays only if it held for both.
void AddSource(pb::Derived& derived, pb::DerivedSource source);

// The fact tables whose withdrawals reach it: its sources that have its entity, or else all that
// have.
std::vector<const pb::Table*> GovernorsOf(const pb::State& state, const pb::Table& table);

// Hides their rows, and has them purged. Requires: it is called by a Mutation, unless the state is
// never committed.
void MarkEntities(pb::State& state, pb::Table& table, std::span<const std::int64_t> ids);
// The same, in each derived table that `facts` governs.
void WithdrawFromDerived(pb::State& state, const pb::Table& facts,
                         std::span<const std::int64_t> ids);

// Of one copy of its files.
std::uint64_t StoredBytes(const pb::Table& table);

// How many bytes that table may have, given all the others.
std::uint64_t RoomFor(const pb::State& state, const pb::Table& table);
[[nodiscard]] std::unexpected<Error> OverQuota(const pb::Table& table, std::uint64_t room);
// Also of the number of tables and slices. `table` stands for any in the state that has its id.
Status CheckQuota(const pb::State& state, const pb::Table& table);

}  // namespace shellcube::cluster
