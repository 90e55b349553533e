#include "postgres/session/table_sources.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/bytes.h"
#include "postgres/nodes.h"
#include "postgres/session/policies.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <catalog/pg_seclabel.h>
#include <commands/seclabel.h>
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

constexpr const char* kProvider = "shellcube_sources";

struct Note {
  SubTransactionId within = GetCurrentSubTransactionId();
  std::optional<Sources> added;  // Nothing if the table was emptied.
};
std::map<Oid, std::vector<Note>> notes;

// A level keeps its key when it is renamed.
std::uint64_t DigestOf(pb::Policy policy) {
  policy.clear_name();
  for (pb::Policy::Members& members : *policy.mutable_where()) {
    if (!members.level_key().empty()) members.clear_level();
  }
  return Checksum(policy.SerializeAsString());
}

void Add(const Sources::key_type& key, const SourceRead& read, Sources& all) {
  SourceRead& known = all.try_emplace(key, read).first->second;
  known.columns.insert(read.columns.begin(), read.columns.end());
  std::erase_if(known.policies, [&](std::uint64_t one) { return !read.policies.contains(one); });
  known.min_participants = std::min(known.min_participants, read.min_participants);
}

// A line for each, with tabs between its fields. The columns come last.
std::string LabelOf(const Sources& sources) {
  const auto write = [](std::string* out, const Sources::value_type& source) {
    const auto& [key, read] = source;
    absl::StrAppend(out, absl::CEscape(key.first), "\t", key.second, "\t",
                    absl::CEscape(read.entity), "\t", absl::StrJoin(read.policies, " "), "\t",
                    read.min_participants);
    for (const std::string& column : read.columns)
      absl::StrAppend(out, "\t", absl::CEscape(column));
  };
  return absl::StrJoin(sources, "\n", write);
}

// False if it is malformed.
bool AddLabel(const char* label, Sources& all) {
  constexpr std::size_t kFirstColumn = 5;
  for (const auto line : absl::StrSplit(absl::NullSafeStringView(label), '\n', absl::SkipEmpty())) {
    std::vector<std::string> fields;
    for (const auto field : absl::StrSplit(line, '\t')) {
      if (!absl::CUnescape(field, &fields.emplace_back())) return false;
    }
    if (fields.size() < kFirstColumn) return false;
    SourceRead read{.entity = fields[2], .columns = {fields.begin() + kFirstColumn, fields.end()}};
    for (const auto text : absl::StrSplit(fields[3], ' ', absl::SkipEmpty())) {
      std::uint64_t digest = 0;
      if (!absl::SimpleAtoi(text, &digest)) return false;
      read.policies.insert(digest);
    }
    if (!absl::SimpleAtoi(fields[4], &read.min_participants)) return false;
    Add({fields[0], fields[1]}, read, all);
  }
  return true;
}

ObjectAddress AddressOf(Oid table) { return {.classId = RelationRelationId, .objectId = table}; }

const char* StoredLabel(Oid table) {
  const ObjectAddress address = AddressOf(table);
  return GetSecurityLabel(&address, kProvider);
}

// As this transaction would leave them.
Sources OwnSources(Oid table, const char* label) {
  Sources all;
  if (!AddLabel(label, all)) Raise(ERRCODE_DATA_CORRUPTED, "a table's label of sources is damaged");
  const auto noted = notes.find(table);
  if (noted == notes.end()) return all;
  for (const Note& note : noted->second) {
    if (!note.added) {
      all.clear();
      continue;
    }
    for (const auto& [key, read] : *note.added) Add(key, read, all);
  }
  return all;
}

// Null if the stored one is right.
const char* NewLabel(Oid table) {
  const char* stored = StoredLabel(table);
  const std::string& label = *Own<std::string>(LabelOf(OwnSources(table, stored)));
  return label != absl::NullSafeStringView(stored) ? label.c_str() : nullptr;
}

void CheckLabel(const ObjectAddress* /*object*/, const char* /*label*/) {
  if (IsGatewaysOwn() || superuser()) return;
  Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "this label says which facts have gone into a table",
        "To hand its rows to a group whatever their rights, use shellcube.share.");
}

void OnTransaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) notes.clear();
}

void OnSubtransaction(SubXactEvent event, SubTransactionId own, SubTransactionId /*parent*/,
                      void* /*argument*/) {
  if (event != SUBXACT_EVENT_ABORT_SUB) return;
  for (std::vector<Note>& of_table : notes | std::views::values)
    std::erase_if(of_table, [&](const Note& note) { return note.within >= own; });
}

}  // namespace

void AddSources(const Sources& more, std::string_view author, Sources& all) {
  for (const auto& [key, read] : more) Add({key.first, std::string(author)}, read, all);
}

void AddSource(const pb::DerivedSource& source, std::uint32_t min_participants, Sources& all) {
  Add({source.schema().name(), ""},
      {.entity = source.schema().entity().name(),
       .columns = {source.columns().begin(), source.columns().end()},
       .policies = std::ranges::to<std::set>(source.policies() | std::views::transform(DigestOf)),
       .min_participants = min_participants},
      all);
}

pb::DerivedSource ForSession(const Sources::value_type& source) {
  const auto& [key, read] = source;
  pb::DerivedSource derived;
  derived.mutable_schema()->set_name(key.first);
  if (!read.entity.empty()) derived.mutable_schema()->mutable_entity()->set_name(read.entity);
  derived.mutable_columns()->Assign(read.columns.begin(), read.columns.end());
  for (const pb::Policy& policy : LatestPolicies()->list()) {
    if (read.policies.contains(DigestOf(policy))) *derived.add_policies() = policy;
  }
  for (const auto& table : *Snapshot::Latest().tables) {
    if (!table->description().has_derived() && table->name() == key.first)
      derived.set_table(table->description().id());
  }
  return derived;
}

const Sources* SourcesOf(Oid table) {
  const char kind = table >= FirstNormalObjectId ? get_rel_relkind(table) : '\0';
  if (!RELKIND_HAS_TABLE_AM(kind) && kind != RELKIND_PARTITIONED_TABLE) return nullptr;
  Sources* all = nullptr;
  for (const ListCell& cell :
       Cells(has_subclass(table) ? find_all_inheritors(table, NoLock, nullptr)
                                 : lappend_oid(NIL, table))) {
    const char* label = StoredLabel(cell.oid_value);
    if (label == nullptr && !notes.contains(cell.oid_value)) continue;
    if (all == nullptr) all = Own<Sources>();
    for (const auto& [key, read] : OwnSources(cell.oid_value, label)) Add(key, read, *all);
  }
  return all != nullptr && !all->empty() ? all : nullptr;
}

// A loop may write a million times, each in a subtransaction.
void NoteSources(Oid table, const Sources& more, std::string_view author) {
  std::vector<Note>& known = notes[table];
  Sources added = known.empty() ? Sources() : known.back().added.value_or(Sources());
  AddSources(more, author, added);
  if (known.empty() || known.back().added != added) known.push_back({.added = std::move(added)});
}

void NoteEmptied(Oid table) {
  if (notes.contains(table) || StoredLabel(table) != nullptr) notes[table].emplace_back();
}

bool WriteSources() {
  bool is_any_new = false;
  for (const Oid table : notes | std::views::keys) {
    if (!RELKIND_HAS_TABLE_AM(get_rel_relkind(table)) || NewLabel(table) == nullptr) continue;
    LockDatabaseObject(SecLabelRelationId, table, 0, ExclusiveLock);
    const char* label = NewLabel(table);
    if (label == nullptr) continue;
    const ObjectAddress address = AddressOf(table);
    SetSecurityLabel(&address, kProvider, *label != '\0' ? label : nullptr);
    CommandCounterIncrement();
    is_any_new |= get_rel_persistence(table) != RELPERSISTENCE_TEMP;
  }
  return is_any_new;
}

void InstallTableSources() {
  register_label_provider(kProvider, CheckLabel);
  RegisterXactCallback(OnTransaction, nullptr);
  RegisterSubXactCallback(OnSubtransaction, nullptr);
}

}  // namespace shellcube::postgres
