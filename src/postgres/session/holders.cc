#include "postgres/session/holders.h"

#include <absl/strings/strip.h>

#include "gateway/user_label.h"

extern "C" {
#include <access/genam.h>
#include <catalog/pg_authid.h>
#include <catalog/pg_shdescription.h>
}

namespace shellcube::postgres {
namespace {

std::string_view CommentOn(Oid role) {
  Relation comments = table_open(SharedDescriptionRelationId, AccessShareLock);
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), Anum_pg_shdescription_objoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(role));
  ScanKeyInit(&keys[1], Anum_pg_shdescription_classoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(AuthIdRelationId));
  SysScanDesc scan = systable_beginscan(comments, SharedDescriptionObjIndexId, true, nullptr,
                                        keys.size(), keys.data());
  HeapTuple row = systable_getnext(scan);
  bool is_null = false;
  const char* comment = row == nullptr
                            ? ""
                            : CString(TextOf(heap_getattr(row, Anum_pg_shdescription_description,
                                                          RelationGetDescr(comments), &is_null)));
  systable_endscan(scan);
  table_close(comments, AccessShareLock);
  return comment;
}

std::optional<Holder> IfActsFor(Oid role, std::optional<Holder> holder) {
  const bool acts =
      holder && !holder->is_removed && !superuser_arg(role) &&
      (holder->role == role || (holder->is_group && has_privs_of_role(role, holder->role)));
  return acts ? holder : std::nullopt;
}

}  // namespace

std::optional<Holder> HolderFor(Oid role) {
  std::string_view label = CommentOn(role);
  const bool is_removed = absl::ConsumePrefix(&label, gateway::kRemovedLabel);
  const bool is_group = absl::ConsumePrefix(&label, gateway::kGroupLabel);
  if (!is_group && !absl::ConsumePrefix(&label, gateway::kUserLabel)) return std::nullopt;
  return Holder{
      .role = role, .token = CString(label), .is_group = is_group, .is_removed = is_removed};
}

std::optional<Holder> HolderOfSchema(Oid schema) {
  HeapTuple row = SearchSysCacheCopy1(NAMESPACEOID, ObjectIdGetDatum(schema));
  if (row == nullptr) return std::nullopt;
  const auto& form = *static_cast<Form_pg_namespace>(GETSTRUCT(row));
  const char* name = NameStr(form.nspname);
  // Members must be unable to drop what others have shared in a group's first schema.
  const bool is_kept = form.nspowner == get_role_oid("shellcube keeper", /*missing_ok=*/true);
  const std::optional<Holder> holder =
      HolderFor(is_kept ? get_role_oid(name, true) : form.nspowner);
  const bool fits =
      holder && (holder->is_removed ||
                 std::string_view(psprintf("%s_", name))
                     .starts_with(psprintf("%s_", GetUserNameFromId(holder->role, false))));
  return fits ? holder : std::nullopt;
}

bool IsClustersUser(Oid role) { return CommentOn(role).starts_with(gateway::kUserLabel); }

std::optional<Holder> HolderOnBehalfOf(Oid role, Oid schema) {
  return IfActsFor(role, HolderOfSchema(schema));
}

std::optional<Holder> HolderOnBehalfOf(Oid role, std::string_view schema) {
  for (;; schema = schema.substr(0, schema.rfind('_'))) {
    const auto holder = IfActsFor(role, HolderFor(get_role_oid(CString(schema), true)));
    if (holder || !schema.contains('_')) return holder;
  }
}

}  // namespace shellcube::postgres
