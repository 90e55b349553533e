#include "postgres/derived/commit.h"

#include "base/random_id.h"
#include "postgres/nodes.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/derived_conflicts.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <access/genam.h>
#include <catalog/indexing.h>
#include <catalog/objectaccess.h>
#include <commands/comment.h>
#include <storage/predicate.h>
}

namespace shellcube::postgres {
namespace {

object_access_hook_type next_access = nullptr;
bool is_proposed = false;

void NoteDrop(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (next_access != nullptr) next_access(access, catalog, object, part, argument);
  if (access == OAT_DROP && catalog == RelationRelationId && part == 0 && IsDerived(object))
    Entered([&] { NoteAltered(object, /*moves=*/true); });
}

void DescribeGrants(Oid relation, pb::DerivedDefinition& definition) {
  static constexpr auto kNames =
      std::to_array<std::pair<AclMode, const char*>>({{ACL_SELECT, "SELECT"},
                                                      {ACL_INSERT, "INSERT"},
                                                      {ACL_UPDATE, "UPDATE"},
                                                      {ACL_DELETE, "DELETE"},
                                                      {ACL_TRUNCATE, "TRUNCATE"},
                                                      {ACL_REFERENCES, "REFERENCES"},
                                                      {ACL_TRIGGER, "TRIGGER"},
                                                      {ACL_MAINTAIN, "MAINTAIN"}});
  HeapTuple row = SearchSysCacheCopy1(RELOID, relation);
  bool is_null = false;
  const Datum stored = SysCacheGetAttr(RELOID, row, Anum_pg_class_relacl, &is_null);
  if (is_null) return;
  Acl* list = DatumGetAclP(stored);
  for (const AclItem& item : std::span(ACL_DAT(list), ACL_NUM(list))) {
    if (item.ai_grantee == static_cast<Form_pg_class>(GETSTRUCT(row))->relowner) continue;
    pb::DerivedDefinition::Grant& grant = *definition.add_grants();
    if (item.ai_grantee != ACL_ID_PUBLIC) grant.set_role(GetUserNameFromId(item.ai_grantee, false));
    for (const auto& [right, name] : kNames) {
      if ((ACLITEM_GET_PRIVS(item) & right) != 0) grant.add_privileges(name);
      if ((ACLITEM_GET_GOPTIONS(item) & right) != 0) grant.add_grantable(name);
    }
  }
}

void DescribeComments(Oid relation, pb::DerivedDefinition& definition) {
  // Every commit of the cluster writes them.
  constexpr std::size_t kMostBytes = 64 << 10;
  const char* column = "";
  for (AttrNumber number = 0; column != nullptr; column = get_attname(relation, ++number, true)) {
    const char* text = GetComment(relation, RelationRelationId, number);
    if (text == nullptr) continue;
    pb::DerivedDefinition::Comment& comment = *definition.add_comments();
    comment.set_column(column);
    comment.set_text(text);
  }
  if (definition.ByteSizeLong() > kMostBytes) {
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, psprintf("the comments on \"%s\" exceed %zu KiB",
                                                   get_rel_name(relation), kMostBytes >> 10));
  }
}

void ShowStamp(Oid relation, std::uint32_t table, std::uint64_t stamp) {
  std::array options = {CStringGetTextDatum(psprintf("shellcube_id=%u", table)),
                        CStringGetTextDatum(psprintf("definition=" UINT64_FORMAT, stamp))};
  const Datum array =
      PointerGetDatum(construct_array_builtin(options.data(), options.size(), TEXTOID));
  const int field = Anum_pg_foreign_table_ftoptions;
  const bool is_null = false;
  Relation foreign = table_open(ForeignTableRelationId, RowExclusiveLock);
  HeapTuple row = heap_modify_tuple_by_cols(SearchSysCacheCopy1(FOREIGNTABLEREL, relation),
                                            RelationGetDescr(foreign), 1, &field, &array, &is_null);
  CatalogTupleUpdate(foreign, &row->t_self, row);
  table_close(foreign, RowExclusiveLock);
}

// Says whether anything is left of the transaction's work that the cluster must know.
bool AddEdits(pb::DeriveRequest::Commit& commit) {
  bool has_effect = false;
  Vector<std::uint32_t> made;
  for (const Draft& draft : Drafts()) {
    if (draft.creates) made.push_back(draft.table);
    const bool is_gone = !IsDerived(draft.relation);
    has_effect |= !is_gone || !std::ranges::contains(made, draft.table);
    if (!draft.defines) continue;
    const auto known =
        std::ranges::find(*commit.mutable_edits(), draft.table, &pb::DerivedEdit::table);
    pb::DerivedEdit& edit = known != commit.mutable_edits()->end() ? *known : *commit.add_edits();
    edit.set_table(draft.table);
    if (draft.old_rows != 0 && edit.copied_rows() != 0 && draft.old_rows != edit.copied_rows())
      Raise(ERRCODE_T_R_SERIALIZATION_FAILURE, "a table was changed by another transaction");
    if (draft.old_rows != 0) edit.set_copied_rows(draft.old_rows);
    if (is_gone) edit.set_old_definition(draft.old_definition);
    if (is_gone || edit.has_definition()) continue;
    edit.set_old_definition(ShownDefinition(draft.relation));
    pb::DerivedDefinition& definition = *edit.mutable_definition();
    definition.set_name(get_rel_name(draft.relation));
    definition.set_stamp(RandomId());
    DescribeGrants(draft.relation, definition);
    DescribeComments(draft.relation, definition);
    ShowStamp(draft.relation, draft.table, definition.stamp());
  }
  return has_effect;
}

void Propose() {
  CommandCounterIncrement();
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  PushActiveSnapshot(GetTransactionSnapshot());
  const bool has_effect = AddEdits(*request.mutable_derive()->mutable_commit());
  PopActiveSnapshot();
  if (!has_effect) return;
  CommandCounterIncrement();
  BeginCommitOfDrafts();
  // PostgreSQL would look only after the commit, when it is too late to fail.
  PreCommit_CheckForSerializationFailure();
  Derive(request);
  is_proposed = true;
}

void Conclude() {
  HOLD_CANCEL_INTERRUPTS();
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  request.mutable_derive()->mutable_commit();
  const pb::BackendReply* reply = TryToDerive(request);
  QueryCancelPending = 0;
  RESUME_CANCEL_INTERRUPTS();
  if (reply == nullptr) {
    Raise(ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN,
          "the coordinator was lost, so the transaction's tables may or may not be committed",
          "Look at them before you run it again.");
  }
  RaiseAnyFailure(*reply);
}

void BeforeSaving(XactEvent event, void* /*argument*/) {
  is_proposed = false;
  if (event == XACT_EVENT_PRE_COMMIT && !Drafts().empty()) Entered(Propose);
}

void AfterSaving(XactEvent /*event*/, void* /*argument*/) {
  if (std::exchange(is_proposed, false)) Entered(Conclude);
}

}  // namespace

// PostgreSQL calls the last one first.
void InstallDerivedCommitAround(void (*install_saving)()) {
  next_access = std::exchange(object_access_hook, NoteDrop);
  RegisterXactCallback(AfterSaving, nullptr);
  install_saving();
  RegisterXactCallback(BeforeSaving, nullptr);
}

// PostgreSQL's lock keeps out only this gateway's writers.
void NoteAltered(Oid relation, bool moves) {
  if (IsGatewaysOwn() || IsSetAside(relation)) return;
  Draft draft{.relation = relation,
              .table = TableIdOf(relation).value_or(0),
              .defines = true,
              .moves = moves && !HasDraft(relation, &Draft::creates),
              .old_definition = ShownDefinition(relation)};
  if (draft.moves && !HasDraft(relation, &Draft::moves)) {
    Snapshot::Look();
    if (const FactTable* table = FindTable(*Snapshot::Latest().tables, relation))
      draft.old_rows = table->description().derived().stamp();
  }
  NoteDraft(draft);
}

void NoteAlteredTables(bool moves) {
  CommandCounterIncrement();
  Relation foreign = table_open(ForeignTableRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(foreign, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    const Oid relation = static_cast<Form_pg_foreign_table>(GETSTRUCT(row))->ftrelid;
    HeapTuple table = SearchSysCacheCopy1(RELOID, relation);
    if (table != nullptr &&
        TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(table->t_data)) &&
        IsDerived(relation))
      NoteAltered(relation, moves);
  }
  systable_endscan(scan);
  table_close(foreign, AccessShareLock);
}

}  // namespace shellcube::postgres
