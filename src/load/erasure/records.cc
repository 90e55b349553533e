#include "load/erasure/records.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <charconv>
#include <format>
#include <map>
#include <ranges>
#include <set>

#include "cluster/erasure/marking.h"
#include "cluster/erasure/marks.h"
#include "load/cells.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "load/erasure/mark_of_condition.h"
#include "schema/column_changes.h"

namespace shellcube::load {
namespace {

// Of the recorded batches after `spared`, up to `last`.
std::vector<Reached> BatchesBetween(const pb::Table& table, const pb::ErasureRecord& record,
                                    std::uint32_t spared, std::uint32_t last, std::uint64_t stamp) {
  absl::flat_hash_map<std::string_view, const pb::Batch*> named;
  for (const pb::Batch& one : record.batches() | std::views::take(last) | std::views::drop(spared))
    named[one.name()] = &one;
  std::vector<Reached> reached;
  for (const pb::Batch& own : table.batch_log()) {
    const auto found = named.find(own.name());
    if (found != named.end() && IsReached(own, *found->second, stamp))
      reached.emplace_back(&own, found->second, &record);
  }
  return reached;
}

bool IsSameCondition(const pb::Retraction& a, const pb::Retraction& b) {
  if (a.condition() != b.condition()) return false;
  if (a.columns().empty()) return b.stamp() == 0 && a.last_change() == b.last_change();
  return std::ranges::equal(a.columns(), b.columns(), {}, schema::IdentityOf, schema::IdentityOf);
}

// Whether the batch came before the level, and so has only NULL in it.
bool Predates(const Reached& batch, const pb::ColumnSchema& level, const pb::TableSchema& schema) {
  if (batch.recorded == nullptr) return false;
  if (level.stamp() != 0) return batch.recorded->stamp() < level.stamp();
  // A table knows of every column that it had at any of its commits.
  return IsSameCommit(*batch.own, *batch.recorded) && !schema::HasHad(schema, level);
}

// If so, the recorded table had that very column, and any other of its name is not a repeat of it.
bool HasChanged(const pb::ErasureRecord& record, const pb::ColumnSchema& column) {
  return std::ranges::contains(record.column_changes(), schema::IdentityOf(column),
                               &pb::ColumnChange::column);
}

pb::Type Widest(pb::Type type) { return type == pb::TYPE_INTEGER ? pb::TYPE_BIGINT : type; }

// The level that a repeated `alter` has made for the same column of the same files.
std::optional<schema::ColumnRef> AddedAgain(const Reached& batch, const pb::ColumnSchema& level,
                                            const pb::TableSchema& schema) {
  std::vector<schema::ColumnRef> found = schema::Columns(schema);
  std::erase_if(found, [&](const schema::ColumnRef& one) {
    return one.role != schema::Role::kLevel || Widest(one.type()) != Widest(level.type()) ||
           one.column->stamp() > batch.own->stamp() || HasChanged(*batch.record, *one.column) ||
           (one.name() != level.name() &&
            schema::FirstName(*one.column) != schema::FirstName(level));
  });
  if (found.size() > 1)
    std::erase_if(found, [&](const schema::ColumnRef& one) { return one.name() != level.name(); });
  return found.size() == 1 ? std::optional(found.front()) : std::nullopt;
}

bool PassesNull(const Term& term) { return term.test == Term::Test::kIsNull && !term.is_negated; }

// For each term, the table's column that has the batch's values, unless those were all NULL.
using Tested = std::vector<std::optional<ColumnId>>;

Result<Tested> ColumnsFor(const Reached& batch, const pb::Retraction& retraction,
                          std::span<const Term> terms, const pb::TableSchema& schema) {
  const bool is_reloaded = batch.recorded != nullptr && !IsSameCommit(*batch.own, *batch.recorded);
  Tested tested;
  for (const auto& [term, level] : std::views::zip(terms, retraction.columns())) {
    std::optional<ColumnId>& id = tested.emplace_back();
    if (Predates(batch, level, schema)) continue;
    // A record of 0.4.0 doesn't say whether a correction had filled the level in.
    if (batch.recorded == nullptr && !schema::HasHad(schema, level) && !PassesNull(term)) continue;
    auto own = schema::FindByIdentity(schema, schema::IdentityOf(level));
    if (!own && is_reloaded) own = AddedAgain(batch, level, schema);
    if (!own) {
      return Fail(code::kNotFound,
                  std::format("facts of batch {} of {} were retracted where {}, and can't be found "
                              "without the level that was then named {}",
                              batch.own->name(), schema.name(), retraction.condition(),
                              Excerpt(level.name())));
    }
    id = own->id();
  }
  return tested;
}

// For each name, the change by which a column that it stood for at that stamp gave it up: the first
// one after that, or else the last rename before it, since files may use a former name.
std::map<std::string_view, const pb::ColumnChange*> NamesGivenUp(const pb::TableSchema& schema,
                                                                 std::uint64_t stamp) {
  std::map<std::string_view, const pb::ColumnChange*> names;
  for (const pb::ColumnChange& change : schema.changes()) {
    if (change.stamp() > stamp) {
      names.emplace(change.from(), &change);
    } else {
      names.erase(change.to());
      names.erase(change.from());
      const auto heir = schema::FindColumn(schema, change.from());
      // A column that was added under it may repeat one that the batch filled.
      if (!change.to().empty() && heir && schema::FirstName(*heir->column) != change.from())
        names[change.from()] = &change;
    }
  }
  return names;
}

// The files name columns as the table did when they were first loaded. A dropped level that is
// among the `tested` identities has to be added again for the load.
Status CheckNamesMeanTheSame(const pb::TableSchema& schema, const pb::Batch& recorded,
                             const std::set<std::string>& tested, std::set<std::string>& notes) {
  auto given_up = NamesGivenUp(schema, recorded.stamp());
  for (const pb::ColumnChange& change : schema.changes()) {
    if (given_up[change.from()] != &change) continue;
    const auto heir = schema::FindColumn(schema, change.from());
    if (!heir || schema::IdentityOf(*heir->column) == change.column()) continue;
    if (change.has_dropped() && tested.contains(change.column()) &&
        heir->column->stamp() > change.stamp()) {
      notes.insert(std::format("Level {} had been dropped. Drop it again.", change.from()));
      continue;
    }
    if (recorded.stamp() == 0) {
      return Fail(code::kInvalid,
                  std::format("an earlier release loaded batch '{}' before the restore, perhaps "
                              "when '{}' was another column",
                              recorded.name(), change.from()),
                  "If so, rename the columns as they were for this load, and then back. Otherwise "
                  "give the batch another name. logs/changes.jsonl has the order.");
    }
    return Fail(
        code::kInvalid,
        std::format("batch '{}' was loaded before the restore, when '{}' was another column",
                    recorded.name(), change.from()),
        "Rename the columns as they were for this load, and then back.");
  }
  return {};
}

// An identity ends in its column's stamp.
std::uint64_t StampIn(const std::string& identity) {
  std::uint64_t stamp = 0;
  std::from_chars(&identity[identity.rfind(' ') + 1], identity.data() + identity.size(), stamp, 16);
  return stamp;
}

// The same for the columns that came after the backup. Whoever has added one of that name again may
// have meant a later one.
Status CheckAddedNamesMeanTheSame(const pb::TableSchema& schema, const pb::ErasureRecord& record,
                                  const pb::Batch& recorded, const std::set<std::string>& tested,
                                  std::set<std::string>& notes) {
  std::set<std::string_view> changed;
  for (const pb::ColumnChange& change : record.column_changes()) {
    const std::string& identity = change.column();
    if (change.from().empty() || change.stamp() <= recorded.stamp() ||
        StampIn(identity) > recorded.stamp() || !changed.insert(identity).second ||
        schema::FindByIdentity(schema, identity) ||
        std::ranges::contains(schema.changes(), identity, &pb::ColumnChange::column)) {
      continue;
    }
    const auto heir = schema::FindColumn(schema, change.from());
    if (!heir || heir->column->stamp() < change.stamp()) continue;
    const std::string last_name =
        std::ranges::find_last(record.column_changes(), identity, &pb::ColumnChange::column)
            .front()
            .to();
    if (last_name.empty() && tested.contains(identity)) {
      notes.insert(std::format("Level {} had been dropped. Drop it again.", change.from()));
    } else if (last_name.empty() ||
               (last_name != change.from() && schema::FindColumn(schema, last_name))) {
      return Fail(
          code::kInvalid,
          std::format("batch '{}' was loaded before the restore, when '{}' was another column, "
                      "which was then {}",
                      recorded.name(), change.from(),
                      last_name.empty() ? "dropped" : "named " + last_name),
          last_name.empty()
              ? "Load it with --skip-unknown while the table has no such column."
              : "Name the columns as they were for this load, and give the batch another name.");
    }
  }
  return {};
}

// The table's last batch, if the removal reached an earlier load of it.
std::vector<Reached> LastIfReached(const pb::Table& table, const pb::ErasureRecord& record,
                                   auto removal) {
  const pb::Batch& batch = *table.batch_log().rbegin();
  removal.set_stamp(batch.stamp());  // This cluster loads the batch knowing of it.
  std::vector<Reached> reached = BatchesReached(table, record, removal);
  std::erase_if(reached, [&](const Reached& one) { return one.own != &batch; });
  return reached;
}

// A restore by 0.4.0 logged a condition with its first epoch, which later loads may be below. So
// epochs prove nothing once some history has the condition without the table's last batch.
bool MayHaveComeFirst(const pb::Retraction& retraction, const pb::Table& table,
                      const ErasureRecords& records) {
  if (retraction.stamp() != 0) return false;
  const auto is_it = [&](const pb::Retraction& one) { return one.id() == retraction.id(); };
  for (const pb::ErasureRecord& record : records) {
    for (const pb::Retraction& one : record.retractions() | std::views::filter(is_it)) {
      if (one.has_last_batch() && LastIfReached(table, record, one).empty()) return true;
    }
  }
  return std::ranges::any_of(table.retractions(), is_it);
}

// The table's last batch has the name of a correction that was retracted. It may only take again
// what that took.
Status CheckRepeats(const pb::Table& table, const pb::ErasureRecord& record,
                    const pb::Batch& correction) {
  const pb::Batch& batch = *table.batch_log().rbegin();
  const auto came_before = [&](const pb::Batch& own) {
    return own.retracted_epoch() != 0 ||
           std::ranges::any_of(record.batches() | std::views::take(correction.number()),
                               std::bind_front(IsSameBatch, std::cref(own)));
  };
  if (IsCorrection(batch) && std::ranges::equal(batch.replace_by(), correction.replace_by()) &&
      std::ranges::all_of(table.batch_log() | std::views::drop(batch.spared_batches()),
                          came_before)) {
    return {};
  }
  return Fail(code::kDuplicate,
              std::format("batch '{}' was retracted at epoch {}", correction.name(),
                          correction.retracted_epoch()),
              "To load these files, give them another batch name. To remove only the facts that "
              "they correct, retract that batch afterwards.");
}

std::string AdviceOn(const pb::Batch& correction, const pb::Table& table) {
  return std::format("Before the restore, batch {} corrected it. Repeat that load too{}.",
                     correction.name(),
                     FindBatch(table, correction.name()) == nullptr ? ""
                     : correction.retracted_epoch() == 0 ? ", with --again and another name"
                                                         : " under another name, and retract that");
}

}  // namespace

void RecordRemovals(const pb::Table& table, pb::ErasureRecord& record) {
  *record.mutable_retractions() = table.retractions();
  *record.mutable_column_changes() = table.schema().changes();
  *record.mutable_repeated_corrections() = table.repeated_corrections();
  *record.mutable_undone_corrections() = table.undone_corrections();
  IdentifyColumns(table.schema(), record);
  std::uint64_t last_altered = 0;
  for (const pb::ColumnChange& change : record.column_changes()) {
    // One with no stamp may have followed any batch that has none.
    if (!change.from().empty())
      last_altered = std::max<std::uint64_t>({last_altered, change.stamp(), 1});
  }
  std::uint32_t needed = 0;
  for (const pb::Batch& batch : table.batch_log()) {
    if (batch.retracted_epoch() != 0) *record.add_retracted() = batch;
    if (IsCorrection(batch) || batch.stamp() < last_altered) needed = batch.number();
  }
  for (pb::Retraction& retraction : *record.mutable_retractions()) {
    if (!retraction.has_last_batch()) {
      const auto last = std::ranges::find_last_if(table.batch_log(), [&](const pb::Batch& one) {
        return one.stamp() == 0 && one.epoch() < retraction.epoch();
      });
      retraction.set_last_batch(last.empty() ? 0 : last.front().number());
    }
    needed = std::max(needed, retraction.last_batch());
  }
  for (const pb::Batch& batch : table.batch_log() | std::views::take(needed))
    *record.add_batches() = batch;
}

void IdentifyColumns(const pb::TableSchema& schema, pb::ErasureRecord& record) {
  pb::TableSchema names = schema::NamedAsOf(schema, {});
  const auto identify_levels = [&](std::uint64_t last_change) {
    for (pb::Retraction& retraction : *record.mutable_retractions()) {
      if (retraction.last_change() != last_change || !retraction.columns().empty()) continue;
      for (const Term& term :
           ParseCondition(retraction.condition()).value_or(std::vector<Term>())) {
        pb::ColumnSchema& level = *retraction.add_columns();
        level.set_name(term.level);
        if (const auto found = schema::FindColumn(names, term.level)) level = *found->column;
      }
    }
  };
  identify_levels(0);
  bool is_shared = true;
  for (auto [place, change] : std::views::enumerate(*record.mutable_column_changes())) {
    if (!change.column().empty()) return;  // So has all that came after it.
    if (change.has_dropped()) {
      change.set_column(schema::IdentityOf(change.dropped()));
    } else if (const auto found = schema::FindColumn(names, change.from());
               found && !change.from().empty()) {
      change.set_column(schema::IdentityOf(*found->column));
    }
    is_shared = is_shared && place < schema.changes_size() &&
                schema.changes(static_cast<int>(place)).id() == change.id();
    if (is_shared) {
      names = schema::NamedAsOf(schema, std::array{change.id()});
    } else {
      schema::ApplyChange(change, names);
    }
    identify_levels(change.id());
  }
}

pb::TableSchema NamedAsRecorded(const pb::TableSchema& schema, pb::ErasureRecord record) {
  IdentifyColumns(schema, record);
  std::vector<const pb::ColumnSchema*> columns = schema::DroppedColumns(schema);
  for (const schema::ColumnRef& one : schema::Columns(schema)) columns.push_back(one.column);
  const auto last_change = [&](const pb::ColumnSchema* column) {
    return std::ranges::find_last(record.column_changes(), schema::IdentityOf(*column),
                                  &pb::ColumnChange::column);
  };
  // The first of a name is found. Any others came after the histories had parted.
  std::ranges::sort(columns, {}, [&](const pb::ColumnSchema* column) {
    return std::pair(last_change(column).empty(), column->id());
  });
  pb::TableSchema named;
  named.set_name(schema.name());
  for (const pb::ColumnSchema* column : columns) {
    const auto change = last_change(column);
    pb::ColumnSchema& added = *named.add_measures() = *column;
    added.set_first_name(schema::FirstName(*column));
    added.set_name(change.empty() ? added.first_name() : change.front().to());
  }
  return named;
}

std::string ColumnMeant(const pb::Table& table, const pb::ErasureRecord& record,
                        const pb::ColumnChange& change, bool is_sequel) {
  const pb::TableSchema& schema = table.schema();
  const std::string& identity = change.column();
  if (identity.empty() || schema::FindByIdentity(schema, identity) ||
      std::ranges::contains(schema.changes(), identity, &pb::ColumnChange::column)) {
    return identity;
  }
  const std::string& first_name =
      std::ranges::find(record.column_changes(), identity, &pb::ColumnChange::column)->from();
  const std::uint64_t added = StampIn(identity);

  const auto is_alike = [&](const pb::ColumnSchema* own) {
    return (schema::FirstName(*own) == first_name || own->name() == first_name) &&
           own->stamp() < change.stamp() && !HasChanged(record, *own);
  };
  const auto both_hold = [&](const pb::ColumnSchema& own, auto is_same) {
    return std::ranges::any_of(record.batches(), [&](const pb::Batch& recorded) {
      const pb::Batch* batch = FindBatch(table, recorded.name());
      return batch != nullptr && batch->stamp() >= own.stamp() && is_same(*batch, recorded);
    });
  };
  const auto filled_both = [&](const pb::Batch& own, const pb::Batch& recorded) {
    return IsSameBatch(own, recorded) && added <= recorded.stamp() &&
           std::max(own.stamp(), recorded.stamp()) < change.stamp();
  };
  // The table may have made this drop itself, and then used the name again.
  is_sequel = is_sequel && std::ranges::none_of(schema::DroppedColumns(schema), is_alike);
  const bool has_dropped_namesake =
      std::ranges::contains(schema::DroppedColumns(schema), first_name, &pb::ColumnSchema::name);
  // A batch that filled only one of them shows that the recorded one was added for something else.
  const auto may_be_repeat = [&](const pb::ColumnSchema& own) {
    if (change.has_dropped() && Widest(change.dropped().type()) != Widest(own.type())) return false;
    return std::ranges::none_of(record.batches(), [&](const pb::Batch& recorded) {
      const pb::Batch* batch = FindBatch(table, recorded.name());
      if (batch == nullptr || !IsSameBatch(*batch, recorded)) return false;
      if (batch->stamp() >= own.stamp()) return recorded.stamp() < added;
      return has_dropped_namesake && added <= recorded.stamp() && recorded.stamp() < change.stamp();
    });
  };
  const pb::ColumnSchema* meant = nullptr;
  for (const schema::ColumnRef& one : schema::Columns(schema)) {
    const pb::ColumnSchema& own = *one.column;
    // One from before the histories parted may have been given the name since.
    if (!is_alike(&own) || (schema::FirstName(own) != first_name && both_hold(own, IsSameCommit)))
      continue;
    if (((is_sequel && own.stamp() < added && may_be_repeat(own)) || both_hold(own, filled_both)) &&
        (meant == nullptr || own.name() == change.from())) {
      meant = &own;
    }
  }
  return meant != nullptr ? schema::IdentityOf(*meant) : identity;
}

std::vector<Reached> BatchesReached(const pb::Table& table, const pb::ErasureRecord& record,
                                    const pb::Retraction& retraction) {
  std::vector<Reached> reached = BatchesBetween(table, record, retraction.spared_batches(),
                                                retraction.last_batch(), retraction.stamp());
  for (const pb::Batch& own : table.batch_log()) {
    // Of a table that it dropped, 0.4.0 tells no more than this.
    if (!retraction.has_last_batch() && own.stamp() == 0 && own.retracted_epoch() == 0 &&
        own.epoch() < retraction.epoch() && own.committed_unix_s() <= record.dropped_unix_s()) {
      reached.emplace_back(&own, nullptr, &record);
    }
  }
  // The table may have been given the same command.
  for (const pb::Retraction& own : table.retractions()) {
    if (!IsSameCondition(own, retraction)) continue;
    std::erase_if(reached, [&](const Reached& batch) {
      return std::pair(batch.own->stamp(), batch.own->epoch()) <
             std::pair(own.stamp(), own.epoch());
    });
  }
  return reached;
}

std::vector<Reached> BatchesReached(const pb::Table& table, const pb::ErasureRecord& record,
                                    const pb::Batch& correction) {
  return BatchesBetween(table, record, correction.spared_batches(), correction.number() - 1,
                        correction.stamp());
}

Result<std::vector<pb::Mark>> MarksOfRetraction(cluster::Files& files, const pb::Table& table,
                                                const pb::Retraction& retraction,
                                                std::span<const Reached> batches) {
  struct Stretch {
    std::uint32_t first;
    std::uint32_t last;
    Tested tested;
  };
  const std::vector<Term> all = SC_TRY(ParseCondition(retraction.condition()));
  std::vector<Stretch> stretches;
  for (const Reached& batch : batches) {
    const std::uint32_t number = batch.own->number();
    Tested tested = SC_TRY(ColumnsFor(batch, retraction, all, table.schema()));
    const auto goes_on = [&](const Stretch& stretch) {
      return stretch.tested == tested &&
             std::ranges::all_of(
                 table.batch_log() | std::views::take(number - 1) | std::views::drop(stretch.last),
                 [](const pb::Batch& one) { return one.retracted_epoch() != 0; });
    };
    if (stretches.empty() || !goes_on(stretches.back()))
      stretches.emplace_back(number, number, std::move(tested));
    stretches.back().last = number;
  }

  std::vector<pb::Mark> marks;
  for (const Stretch& stretch : stretches) {
    std::vector<Term> terms;
    std::vector<pb::ColumnSchema> levels;
    bool may_pass = true;
    for (const auto& [term, level, id] :
         std::views::zip(all, retraction.columns(), stretch.tested)) {
      if (id) {
        terms.push_back(term);
        levels.emplace_back(level).set_id(std::to_underlying(*id));
      } else if (!PassesNull(term)) {
        may_pass = false;
      }
    }
    if (!may_pass) continue;
    marks.push_back(
        SC_TRY(MarkOfCondition(files, table, terms, levels, stretch.first, stretch.last)));
  }
  return marks;
}

Result<Reloaded> RetractFromReloaded(cluster::Files& files, TableId id, pb::State& state) {
  pb::Table& table = *cluster::FindTable(state, id);
  const pb::Batch& batch = *table.batch_log().rbegin();
  const pb::ErasureRecord identity = IdentityOf(table);
  std::optional<Status> as_retracted;  // One history in which it may be repeated is enough.
  cluster::Marking marking;
  std::set<std::string> notes;
  for (const pb::ErasureRecord& record : state.dropped_tables()) {
    if (!IsSameTable(record, identity)) continue;
    for (const pb::Batch& one : record.batches() | std::views::filter(IsCorrection)) {
      if (one.name() == batch.name() && one.retracted_epoch() != 0 &&
          !(as_retracted && *as_retracted)) {
        as_retracted = CheckRepeats(table, record, one);
      }
    }
    const auto recorded =
        std::ranges::find_if(record.batches(), std::bind_front(IsSameBatch, std::cref(batch)));
    if (recorded == record.batches().end()) continue;
    std::set<std::string> tested;
    for (const pb::Retraction& retraction : record.retractions()) {
      const std::vector<Reached> reached = LastIfReached(table, record, retraction);
      if (reached.empty()) continue;
      if (MayHaveComeFirst(retraction, table, state.dropped_tables())) {
        notes.insert(std::format(
            "Facts where {} were once retracted. Repeat that if it came after this batch.",
            retraction.condition()));
        continue;
      }
      for (const pb::ColumnSchema& level : retraction.columns())
        tested.insert(schema::IdentityOf(level));
      auto marks = MarksOfRetraction(files, table, retraction, reached);
      if (!marks) {
        if (marks.error().Is(code::kNotFound)) {
          marks.error().remedy =
              "Add that level first, or give the batch another name to load all its facts.";
        }
        return std::unexpected(marks.error());
      }
      if (marks->empty()) continue;
      marking.rows.mutable_marks()->Add(marks->begin(), marks->end());
      notes.insert(std::format("Its facts where {} are retracted, as they were before the restore.",
                               retraction.condition()));
    }
    SC_TRY(CheckNamesMeanTheSame(table.schema(), *recorded, tested, notes));
    SC_TRY(CheckAddedNamesMeanTheSame(table.schema(), record, *recorded, tested, notes));
    for (const pb::Batch& correction : record.batches() | std::views::filter(IsCorrection)) {
      if (!LastIfReached(table, record, correction).empty())
        notes.insert(AdviceOn(correction, table));
    }
  }
  if (as_retracted) {
    SC_TRY(*std::move(as_retracted));
    marking.rows.clear_marks();
    *marking.rows.add_marks() = cluster::MarkOfBatches(batch.number(), batch.number());
    NoteRetracted(table, batch.number(), Epoch{batch.epoch()}, batch.stamp());
    notes = {"The facts that it corrected are gone again. Its own rows stay retracted."};
  }
  marking.ApplyTo(state, id, Epoch{batch.epoch()});
  return Reloaded{.has_erased = !marking.rows.marks().empty(),
                  .notes = {notes.begin(), notes.end()}};
}

}  // namespace shellcube::load
