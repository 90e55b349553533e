#include "postgres/saved/edits.h"

#include "base/test_point.h"
#include "postgres/nodes.h"
#include "postgres/saved/describe.h"
#include "postgres/saved/id_columns.h"
#include "postgres/saved/own_sql.h"
#include "postgres/saved/table_rows.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/snapshot.h"
#include "postgres/session/typed_ids.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/partition.h>
#include <catalog/pg_inherits.h>
#include <storage/lmgr.h>
#include <storage/predicate.h>
#include <utils/inval.h>
#include <utils/partcache.h>
}

namespace shellcube::postgres {
namespace {

constexpr const char* kHasLocalChild = "One of its partitions or children is.";

constexpr const char* kParents = R"(
  SELECT inhparent FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE oid = $1::oid AND relpersistence <> 't')";

constexpr const char* kLinkedTables = R"(
  SELECT conrelid FROM pg_depend JOIN pg_constraint c ON (c.tableoid, oid) = (classid, objid)
  WHERE (refclassid, refobjid) = ('pg_class'::regclass, $1::oid) AND contype = 'f'
  UNION SELECT confrelid FROM pg_constraint WHERE conrelid = $1::oid AND contype = 'f')";

// PostgreSQL's own text search configurations and dictionaries are alike everywhere.
bool HoldsOids(Oid type) {
  static constexpr auto kAliases =
      std::to_array<Oid>({REGCLASSOID, REGTYPEOID, REGPROCOID, REGPROCEDUREOID, REGOPEROID,
                          REGOPERATOROID, REGROLEOID, REGNAMESPACEOID, REGCOLLATIONOID});
  type = getBaseType(type);
  const Oid element = get_element_type(type);
  return OidIsValid(element) ? HoldsOids(element) : std::ranges::contains(kAliases, type);
}

const char* ColumnOfOids(Oid table) {
  for (AttrNumber number = 1; const char* name = get_attname(table, number, true); ++number) {
    const Oid type = get_atttype(table, number);
    if (OidIsValid(type) && HoldsOids(type)) return name;
  }
  return nullptr;
}

bool HashesOids(Oid type) {
  type = getBaseType(type);
  const Oid element = type_is_range(type) ? get_range_subtype(type) : get_element_type(type);
  return OidIsValid(element) ? HashesOids(element) : type_is_enum(type) || HoldsOids(type);
}

// Whether it, or a table that it is a partition of, is partitioned by a hash of OIDs.
bool IsPlacedByOids(Address unit) {
  if (!unit.is_relation()) return false;
  List* line = get_rel_relispartition(unit.object) ? get_partition_ancestors(unit.object) : NIL;
  if (unit.kind() == RELKIND_PARTITIONED_TABLE) line = lappend_oid(line, unit.object);
  return std::ranges::any_of(Cells(line), [](const ListCell& cell) {
    Relation table = table_open(cell.oid_value, AccessShareLock);
    const PartitionKeyData& key = *RelationGetPartitionKey(table);
    const bool is_it = key.strategy == PARTITION_STRATEGY_HASH &&
                       std::any_of(key.parttypid, key.parttypid + key.partnatts, HashesOids);
    table_close(table, NoLock);
    return is_it;
  });
}

bool HasTypedIds(Address unit) {
  if (unit.kind() != RELKIND_VIEW && unit.kind() != RELKIND_MATVIEW) return false;
  Relation view = table_open(unit.object, AccessShareLock);
  const RewriteRule& rule = **std::ranges::find(
      std::span(view->rd_rules->rules, view->rd_rules->numLocks), CMD_SELECT, &RewriteRule::event);
  Query* query = Copy(Nth<Query>(rule.actions, 0));
  table_close(view, NoLock);
  auto& found = *Own<google::protobuf::RepeatedPtrField<pb::TypedIds>>();
  FindTypedIds(*query, "", found);
  return !found.empty();
}

// Its rows would differ between gateways.
bool HasLocalChild(Oid table) {
  return std::ranges::any_of(
      Cells(find_inheritance_children(table, NoLock)), [](const ListCell& cell) {
        const Address child{.catalog = RelationRelationId, .object = cell.oid_value};
        if (get_rel_persistence(child.object) == RELPERSISTENCE_TEMP) return false;
        const std::optional<Identity> identity = Identify(child);
        return !identity || !IsToBeSaved(child, *identity);
      });
}

// Null if it is to be saved, and empty if nobody need be told that it isn't.
const char* WhyNotSaved(Address unit, const Identity& identity) {
  // The administrator's objects are documented to stay, and derived tables travel by themselves.
  if (identity.owner == nullptr || unit.kind() == RELKIND_FOREIGN_TABLE) return "";
  if (!CanDescribe(unit)) return "Objects of this kind can't be saved.";
  if (const char* column = HasRows(unit) ? ColumnOfHiddenIds(unit.object) : nullptr) {
    return psprintf(
        "A withdrawal could not find the participants' ids in its column \"%s\". Give each row its "
        "ids in columns of their own.",
        column);
  }
  if (const char* column = HasRows(unit) ? ColumnOfOids(unit.object) : nullptr)
    return psprintf(
        "Its column \"%s\" holds OIDs, which mean something on one gateway only. Use text.",
        column);
  if (IsPlacedByOids(unit))
    return "An enum's hash differs between gateways. Partition it by a list, or by text.";
  if (unit.is_relation() && HasLocalChild(unit.object)) return kHasLocalChild;
  if (HasTypedIds(unit))
    return "A withdrawal could not take participants' ids out of its text. Put them in a table.";
  return nullptr;
}

void WarnIsLocal(const ObjectAddress& unit, const char* why) {
  const char* name = getObjectDescription(&unit, /*missing_ok=*/true);
  if (name == nullptr) return;
  ereport(WARNING, errcode(ERRCODE_WARNING),
          errmsg("%s is only on this gateway, and in no backup", name), errhint("%s", why));
}

std::optional<SavedRecord> RecordInUse(Address unit) {
  const std::optional<SavedRecord> record = FindSavedRecord(unit);
  return record && record->was == nullptr ? record : std::nullopt;
}

bool HasNewFile(Oid table) {
  Relation relation = table_open(table, AccessShareLock);
  const bool is_new = relation->rd_createSubid != InvalidSubTransactionId ||
                      relation->rd_firstRelfilelocatorSubid != InvalidSubTransactionId;
  table_close(relation, NoLock);
  return is_new;
}

// A definition allows for changes of fact tables by itself: see SavedSource. Of a schema it has
// only the name.
Vector<Address> DependentsToSave(Address unit, bool only_by_type = false) {
  if (unit.kind() == RELKIND_FOREIGN_TABLE && !Identify(unit)) return {};
  if (unit.catalog == NamespaceRelationId) {
    const std::optional<Identity> identity = Identify(unit);
    const std::optional<SavedRecord> record = FindSavedRecord(unit);
    if (identity && (!record || strcmp(record->key, identity->key) == 0)) return {};
  }
  return DependentsOf(unit, only_by_type);
}

[[noreturn]] void RaiseOutcomeUnknown(const char* cause) {
  Raise(ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN,
        psprintf("the transaction may have committed, although %s", cause),
        "If it has, every gateway will show it. Check before you run it again.");
}

}  // namespace

bool IsToBeSaved(Address unit, const Identity& identity) {
  return WhyNotSaved(unit, identity) == nullptr;
}

Edits::Edits() : request_(NewMessage<pb::BackendRequest>(NewArena())) {
  request_.mutable_save()->set_is_first(true);
}

Edits::~Edits() {
  if (has_open_change_) GiveUp();
}

Edits::Edit& Edits::Of(Address unit) {
  if (const auto found = by_unit_.find(unit); found != by_unit_.end()) return *found->second;
  const std::optional<SavedRecord> record = RecordInUse(unit);
  edits_.push_back(std::make_unique<Edit>(Edit{.unit = unit, .record = record}));
  return *(by_unit_[unit] = edits_.back().get());
}

void Edits::Mention(Address unit, pb::SavedEdit::Kind kind) {
  Edit& edit = Of(unit);
  edit.kind = std::max(edit.kind, kind);
}

// One that is no longer to be saved leaves the cluster, as a dropped one does. That gives null.
Edits::Edit* Edits::Change(Address unit) {
  Edit& edit = Of(unit);
  if (edit.kind >= pb::SavedEdit::DROP) return edit.identity ? &edit : nullptr;
  edit.kind = pb::SavedEdit::DROP;
  const std::optional<Identity> identity = Identify(unit);
  const bool has_new_labels = identity && HasRows(unit) && LabelIdColumns(unit.object);
  if (identity && unit.is_relation() && IsDerived(unit.object)) KeepSchema(*identity);
  if (const char* why = identity ? WhyNotSaved(unit, *identity) : "") {
    if (*why != '\0' || edit.record)
      WarnIsLocal(unit, *why != '\0' ? why : "It is no analyst's any more.");
    return nullptr;
  }
  edit.kind = pb::SavedEdit::CHANGE;
  edit.identity = identity;
  edit.is_described =
      has_new_labels || !edit.record || strcmp(edit.record->key, identity->key) != 0;
  if (!edit.record) KeepSchema(*identity);
  return &edit;
}

// A further schema may have outlasted its drop, for the sake of local objects.
void Edits::KeepSchema(const Identity& content) {
  const Address schema{NamespaceRelationId, get_namespace_oid(content.schema, false)};
  if (!IsFirstSchema(schema) && !Of(schema).record) Change(schema);
}

void Edits::Define(Address unit) {
  if (Edit* edit = Change(unit)) edit->is_described = true;
  Of(unit).is_defined = true;
}

void Edits::Write(Oid table) {
  const Address unit{.catalog = RelationRelationId, .object = table};
  if (HasRows(unit)) {
    if (Edit* edit = Change(unit)) edit->is_written = true;
  } else if (unit.kind() == RELKIND_PARTITIONED_TABLE && getOwnedSequences(table) != NIL) {
    Change(unit);  // Its identity column gives values to its partitions' rows.
  }
}

void Edits::Count(Oid sequence) {
  Change(UnitOf({.catalog = RelationRelationId, .object = sequence}));
}

// A parent leaves the cluster with any of its children, and may come back with it.
void Edits::AddParents() {
  Vector<const Edit*> children;
  for (const auto& edit : edits_) children.push_back(edit.get());
  for (std::size_t next = 0; next < children.size(); ++next) {
    const Edit& child = *children[next];
    if (child.kind < pb::SavedEdit::DROP || !child.unit.is_relation() ||
        (child.identity && child.record))
      continue;
    for (const OwnRow& row : RunOwn(kParents, {Printed(child.unit.object)})) {
      Edit& parent = Of({.catalog = RelationRelationId, .object = atooid(row[0])});
      if (child.identity && parent.record) continue;
      // It may have been judged before its child was labelled.
      if (parent.identity && !child.identity)
        parent = {.unit = parent.unit, .record = parent.record};
      Change(parent.unit);
      children.push_back(&parent);
    }
  }
}

void Edits::WarnOfLocalNeeds() {
  const auto is_local = [&](Address unit) {
    const auto edit = by_unit_.find(unit);
    const bool is_changed = edit != by_unit_.end() && edit->second->kind >= pb::SavedEdit::DROP;
    return unit.catalog != NamespaceRelationId && unit.kind() != RELKIND_FOREIGN_TABLE &&
           (is_changed ? !edit->second->identity : !RecordInUse(unit)) && Identify(unit);
  };
  for (const auto& edit : edits_) {
    if (!edit->identity || !edit->is_defined) continue;
    const Vector<Address> needs = NeedsOf(edit->unit);
    const auto local = std::ranges::find_if(needs, is_local);
    if (local == needs.end()) continue;
    ereport(WARNING, errcode(ERRCODE_WARNING),
            errmsg("other gateways can't make all of %s %s, since they lack %s",
                   edit->identity->type, edit->identity->name, Identify(*local)->name));
  }
}

// Their texts may have a unit's names, and their rows may have its labels and fields.
void Edits::AddDependents() {
  Vector<Address> retyped;
  for (const auto& edit : edits_) {
    if (edit->is_defined) retyped.push_back(edit->unit);
  }
  Vector<Address> renamed = retyped;
  for (std::size_t next = 0; next < renamed.size(); ++next) {
    for (const Address unit : DependentsToSave(renamed[next])) {
      Edit* edit = Of(unit).record && !Of(unit).record->has_problem ? Change(unit) : nullptr;
      if (edit == nullptr) continue;
      edit->is_described = true;
      // Its own key has its schema's name, and its arguments' types'.
      if (strcmp(edit->record->key, edit->identity->key) != 0 &&
          !std::ranges::contains(renamed, unit))
        renamed.push_back(unit);
    }
  }
  for (std::size_t next = 0; next < retyped.size(); ++next) {
    for (const Address unit : DependentsToSave(retyped[next], /*only_by_type=*/true)) {
      if (Edit* edit = Of(unit).record && HasRows(unit) ? Change(unit) : nullptr)
        edit->is_whole = edit->is_described = true;
      if (!std::ranges::contains(retyped, unit)) retyped.push_back(unit);
    }
  }
}

void Edits::AddAssumptions() {
  for (const std::size_t at : std::views::iota(0UZ, edits_.size())) {
    const Edit& edit = *edits_[at];
    if (!edit.changes()) continue;
    if (edit.is_described || !edit.identity) {
      for (const Address unit : DependentsToSave(edit.unit)) Mention(unit, pb::SavedEdit::KNOW);
    }
    // Its triggers, checks and defaults have run for the rows.
    if (edit.is_described || !edit.identity || edit.is_written) {
      for (const Address unit : NeedsOf(edit.unit)) Mention(unit, pb::SavedEdit::ASSUME_FORM);
    }
    if (!edit.unit.is_relation() || (!edit.is_written && !edit.is_defined)) continue;
    // A new partition may be the place for them.
    if (edit.is_written && get_rel_relispartition(edit.unit.object)) {
      for (const ListCell& cell : Cells(get_partition_ancestors(edit.unit.object)))
        Mention({RelationRelationId, cell.oid_value}, pb::SavedEdit::ASSUME_ROWS);
    }
    for (const OwnRow& row : RunOwn(kLinkedTables, {Printed(edit.unit.object)}))
      Mention({.catalog = RelationRelationId, .object = atooid(row[0])},
              pb::SavedEdit::ASSUME_ROWS);
  }
}

// Once it holds a schema's lock, a commit must wait for no other transaction.
void Edits::LockRelations() {
  for (const auto& edit : edits_) {
    if (edit->unit.is_relation() && edit->kind != pb::SavedEdit::KNOW)
      LockRelationOid(edit->unit.object, AccessShareLock);
    if (!edit->identity || !HasRows(edit->unit)) continue;
    edit->is_whole |= !edit->record || HasNewFile(edit->unit.object) ||
                      strcmp(edit->record->shape, ShapeOf(edit->unit)) != 0;
    // Others' uncommitted changes would be neither among these rows nor made to them.
    if (edit->is_whole) LockRelationOid(edit->unit.object, ShareLock);
  }
}

// The last part goes with the edits.
void Edits::SendRows(const Edit& edit) {
  pb::SaveRequest& save = *request_.mutable_save();
  ReadRows(edit.unit.object, edit.is_whole, [&](pb::SharedRows& rows, bool is_removal) {
    if (save.has_part()) {
      has_open_change_ = true;
      RaiseAnyFailure(*Call(request_).message);
      save.set_is_first(false);
      HoldPoint("save.after_part");
    }
    pb::SaveRequest::Part& part = *save.mutable_part();
    part.set_key(edit.identity->key);
    part.set_token(edit.identity->token);
    part.set_is_removal(is_removal);
    *part.mutable_rows() = rows;
  });
}

Vector<std::string_view> Edits::LockSchemas() {
  Vector<std::string_view> tokens;
  for (const auto& edit : edits_) {
    if (edit->identity) tokens.emplace_back(edit->identity->token);
    if (edit->record && edit->kind != pb::SavedEdit::KNOW) tokens.emplace_back(edit->record->token);
  }
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  for (const std::string_view token : tokens) LockSavedSchema(token, ExclusiveLock);
  AcceptInvalidationMessages();
  return tokens;
}

void Edits::Fill(Edit& edit, pb::SavedEdit& sent) const {
  sent.set_kind(edit.kind);
  edit.record = RecordInUse(edit.unit);
  // It may take the place of one that couldn't be made here.
  if (!edit.record && edit.identity) {
    edit.record = FindRecordByKey(edit.identity->key);
    if (edit.record && by_unit_.contains(AddressOf(*edit.record))) edit.record.reset();
  }
  if (edit.record) {
    sent.set_old_key(edit.record->key);
    sent.set_old_token(edit.record->token);
    sent.set_old_stamp(edit.record->stamp);
    sent.set_old_form(edit.record->form);
  }
  if (!edit.identity) return;
  sent.set_token(edit.identity->token);
  sent.set_schema(edit.identity->schema);
  sent.mutable_object()->set_key(edit.identity->key);
  sent.set_replaces_rows(edit.is_whole || !HasRows(edit.unit));
  if (edit.is_described) Describe(edit.unit, *edit.identity, *sent.mutable_object());
  DescribeCounters(edit.unit, *sent.mutable_object());
}

void Edits::Record(const pb::SaveReply& reply) {
  Vector<OwnRow> problems(edits_.size(), OwnRow(2));
  for (const auto [edit, problem] : std::views::zip(edits_, problems)) {
    if (!edit->changes() || !edit->record) continue;
    if (edit->record->has_problem && !edit->is_described) {
      problem = RunOwn(R"(SELECT problem, lacks FROM "shellcube private".saved WHERE key = $1)",
                       {edit->record->key})[0];
    }
    DeleteRecord(edit->record->key);
  }
  for (const auto [edit, progress, problem] : std::views::zip(edits_, reply.objects(), problems)) {
    if (!edit->identity) continue;
    if (progress.generation() == 0) {
      ereport(WARNING, errcode(ERRCODE_WARNING),
              errmsg("rows of withdrawn participants are left out of %s", edit->identity->name),
              errhint("If a column only looks as if it held ids, give it the label 'no ids'."));
    }
    // If the cluster has left out rows, no version has this copy.
    WriteRecord(edit->identity->key, edit->unit, progress,
                progress.generation() != 0 ? reply.version() : 0, /*is_copy=*/false, problem[0],
                problem[1]);
  }
}

void Edits::Commit(pb::AwaitSavedRequest& awaited) {
  AddParents();
  AddDependents();
  // The cluster must know which dependents of a derived table this gateway has been unable to make.
  if (std::ranges::none_of(edits_, &Edit::changes) && std::ranges::none_of(Drafts(), &Draft::moves))
    return;
  WarnOfLocalNeeds();
  AddAssumptions();
  LockRelations();
  Reconnect();
  for (const auto& edit : edits_) {
    if (edit->identity && (edit->is_whole || edit->is_written)) SendRows(*edit);
  }
  const Vector<std::string_view> tokens = LockSchemas();
  pb::SaveRequest& save = *request_.mutable_save();
  for (const auto& edit : edits_) {
    pb::SavedEdit& sent = *save.add_edits();
    if (edit->matters()) Fill(*edit, sent);
  }
  for (const OwnRow& row :
       RunOwn(R"(SELECT key FROM "shellcube private".saved WHERE problem IS NOT NULL)"))
    save.add_edits()->set_old_key(row[0]);

  // PostgreSQL would do this only afterwards.
  PreCommit_CheckForSerializationFailure();
  HoldPoint("save.before_cluster_commit");
  CHECK_FOR_INTERRUPTS();
  HOLD_CANCEL_INTERRUPTS();
  const std::optional<Reply> reply = TryCall(request_);
  has_open_change_ = false;
  if (!reply) RaiseOutcomeUnknown("the connection to the coordinator was lost");
  RaiseAnyFailure(*reply->message);
  if (!tokens.empty()) awaited.set_version(reply->message->save().version());
  for (const std::string_view token : tokens) {
    if (!std::ranges::contains(awaited.tokens(), token)) awaited.add_tokens(token);
  }
  MemoryContext memory = CurrentMemoryContext;
  PG_TRY();
  {
    if (!FailPoint("save.after_cluster_commit")) Raise(ERRCODE_IO_ERROR, "a test has failed it");
    Record(reply->message->save());
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(memory);
    const ErrorData* error = CopyErrorData();
    FlushErrorState();
    RaiseOutcomeUnknown(psprintf("this gateway has failed: %s", error->message));
  }
  PG_END_TRY();
  QueryCancelPending = 0;  // It is too late.
  RESUME_CANCEL_INTERRUPTS();
}

}  // namespace shellcube::postgres
