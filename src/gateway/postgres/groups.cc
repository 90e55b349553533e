#include "gateway/postgres/groups.h"

#include <absl/strings/str_join.h>

#include <format>
#include <ranges>

#include "base/bytes.h"
#include "cluster/rights/shared.h"
#include "gateway/postgres/set_aside.h"
#include "gateway/postgres/shared_rows.h"
#include "gateway/postgres/shared_views.h"
#include "gateway/view_label.h"

namespace shellcube::gateway {
namespace {

// The fifth column is true if it reads something that has been set aside, and otherwise false if it
// reads an earlier foreign table.
constexpr std::string_view kObjects = R"(
  SELECT nspname, relname, relkind = 'v', obj_description(own.oid, 'pg_class'),
    (SELECT bool_or(NOT ({3}))
     FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
       JOIN pg_class used ON (refclassid, refobjid) = (used.tableoid, used.oid)
     WHERE ev_class = own.oid AND used.oid <> own.oid
       AND ({0} OR used.relnamespace = '"shellcube private"'::regnamespace)),
    {1}, {2}
  FROM pg_class own JOIN pg_namespace ON pg_namespace.oid = relnamespace
  WHERE relowner = '"shellcube keeper"'::regrole AND relkind IN ('r', 'v') AND (NOT {1} OR {2}))";
constexpr std::string_view kReaders = R"(
  SELECT DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')
  FROM pg_class, aclexplode(relacl) WHERE oid = {}::regclass AND grantee <> relowner)";
// A retired one's label has its FormOf, and then this and its name.
constexpr std::string_view kWas = "was ";
// In the label of a view that stays on an earlier foreign table, ahead of MakeView's note.
constexpr std::string_view kStays = "stays as it is\n";
constexpr std::string_view kOtherColumns = "42P16";

std::string NameOf(const PostgresSession& session, const pb::Shared& shared) {
  return session.Name(shared.group()) + "." + session.Name(shared.name());
}

// Under the names that they have here. One that is set aside is for its author alone, who is left
// out unless still in the group.
std::vector<pb::Shared> Shown(const pb::Access& access) {
  std::vector<pb::Shared> all(access.shared().begin(), access.shared().end());
  for (pb::Shared& shared : all) {
    if (shared.set_aside().empty()) continue;
    shared.set_name(cluster::SetAsideName(shared.name()));
    const pb::Group* group = cluster::FindNamed(access.groups(), shared.group());
    if (group == nullptr || !std::ranges::contains(group->members(), shared.author()))
      shared.clear_author();
  }
  return all;
}

// What can't change while a reader holds the object, and then the rest.
std::string FormOf(const pb::Shared& shared) {
  std::string form = shared.query();
  for (const auto& column : shared.columns()) form += column.SerializeAsString();
  return std::format("Shared {:016x} ", Checksum(form));
}
std::string LabelOf(const pb::Shared& shared, std::string_view contents) {
  return std::format("{}{:016x} by {}\n", FormOf(shared), Checksum(contents), shared.author());
}
std::string LabelOf(const pb::Shared& shared, const cluster::SharedParts& parts) {
  std::string contents = absl::StrJoin(parts.Digests(shared), "");
  for (const pb::IdColumn& column : shared.ids().columns())
    contents += std::format(" {} {}", column.name(), column.tables(0));
  return LabelOf(shared, contents);
}

struct Present {
  pb::Shared names;
  bool is_view = false;
  std::string label;  // It goes on with what FillTable or MakeView gave.
  bool is_stale = false;
  bool reads_earlier_table = false;  // It still answers, but its whole rows are the earlier ones.
  bool is_needed = false;

  [[nodiscard]] bool Is(std::string_view wanted) const {
    return !is_stale && label.starts_with(wanted);
  }
  // Only PostgreSQL can tell whether a view's columns allow it.
  [[nodiscard]] bool MayBecome(const pb::Shared& shared) const {
    return is_view ? !shared.query().empty() : label.starts_with(FormOf(shared));
  }
};

struct Listing {
  std::map<std::string, Present> in_use;  // By subject.
  std::vector<Present> retired;           // Only those that something needs.

  [[nodiscard]] const Present* Find(const pb::Shared& shared) const {
    const auto found = in_use.find(cluster::SharedSubject(shared));
    return found != in_use.end() ? &found->second : nullptr;
  }
};

Result<Listing> ListShared(PostgresSession& session) {
  Listing listing;
  for (const auto& row : SC_TRY(session.Run(std::format(
           kObjects, IsSetAside("used"), IsSetAside("own"), IsNeeded("own"), IsEarlier("used"))))) {
    Present object{.is_view = row[2] == "t",
                   .label = row[3],
                   .is_stale = row[4] == "t",
                   .reads_earlier_table = row[4] == "f" && !row[3].contains(kStays),
                   .is_needed = row[6] == "t"};
    object.names.set_group(row[0]);
    object.names.set_name(row[1]);
    (row[5] == "t" ? listing.retired.emplace_back()
                   : listing.in_use[cluster::SharedSubject(object.names)]) = object;
  }
  return listing;
}

std::string Labelling(const PostgresSession& session, const pb::Shared& names, bool is_view,
                      std::string_view label) {
  return std::format("COMMENT ON {} {} IS {};", is_view ? "VIEW" : "TABLE", NameOf(session, names),
                     session.Literal(label));
}

// Opens it to its readers.
Status Finish(SqlTransaction& transaction, const pb::Shared& shared, const std::string& label) {
  const PostgresSession& session = transaction.session();
  std::string sql = Labelling(session, shared, !shared.query().empty(), label);
  const std::string& reader = shared.set_aside().empty() ? shared.group() : shared.author();
  if (!reader.empty())
    sql += std::format("GRANT SELECT ON {} TO {}", NameOf(session, shared), session.Name(reader));
  return transaction.Change(AsKeeper(session, sql));
}

Status Retire(SqlTransaction& transaction, const Present& old) {
  const PostgresSession& session = transaction.session();
  const std::string name = NameOf(session, old.names);
  // Only its statistics go now, since all analysts wait for this transaction.
  if (!old.is_view) SC_TRY(transaction.Change(DeletingStatistics(session, name)));
  const std::string label =
      std::format("{}{}{}", old.label.substr(0, FormOf({}).size()), kWas, old.names.name());
  return transaction.Change(Labelling(session, old.names, old.is_view, label) +
                            SettingAside(session, name));
}

// Whether they are one object, which may have been set aside or shared again in between.
bool IsSameObject(const pb::Shared& a, const pb::Shared& b) {
  return a.group() == b.group() &&
         (a.name() == b.name() || a.name() == cluster::SetAsideName(b.name()) ||
          b.name() == cluster::SetAsideName(a.name()));
}

bool WasSameObject(const Present& retired, const pb::Shared& shared) {
  const std::size_t at = retired.label.find(kWas);
  if (at == std::string::npos) return false;
  pb::Shared names = retired.names;
  names.set_name(retired.label.substr(at + kWas.size()));
  return IsSameObject(names, shared);
}

// It takes the name in place, so that others' views on it stay. Nobody reads it until Finish.
Status HandOver(SqlTransaction& transaction, const Present& old, const pb::Shared& shared) {
  PostgresSession& session = transaction.session();
  const std::string name = NameOf(session, old.names);
  std::string sql = Labelling(session, old.names, old.is_view, FormOf(shared));
  for (const auto& reader : SC_TRY(session.Run(std::format(kReaders, session.Literal(name)))))
    sql += std::format("REVOKE ALL ON {} FROM {} CASCADE;", name, reader[0]);
  return transaction.Change(sql + Renaming(session, name, shared.name()));
}

const Present* RetiredTableFor(const pb::Shared& shared, const Listing& listing) {
  const auto found = std::ranges::find_if(listing.retired, [&](const Present& one) {
    return WasSameObject(one, shared) && one.MayBecome(shared);
  });
  return found != listing.retired.end() ? &*found : nullptr;
}

Status CreateTable(SqlTransaction& transaction, const pb::Shared& shared) {
  const PostgresSession& session = transaction.session();
  const auto define = [&](std::string* out, const pb::Shared::Column& column) {
    *out += session.Name(column.name()) + " " + column.type();
  };
  return transaction.Change(
      AsKeeper(session, std::format("CREATE TABLE {} ({});", NameOf(session, shared),
                                    absl::StrJoin(shared.columns(), ", ", define))));
}

// So that what analysts copy from the table is known to hold the same ids.
Status LabelIds(SqlTransaction& transaction, const pb::Shared& shared) {
  const PostgresSession& session = transaction.session();
  std::string sql;
  for (const pb::Shared::Column& column : shared.columns()) {
    const auto ids = std::ranges::find(shared.ids().columns(), column.name(), &pb::IdColumn::name);
    sql +=
        std::format("SECURITY LABEL FOR shellcube ON COLUMN {}.{} IS {};", NameOf(session, shared),
                    session.Name(column.name()),
                    ids != shared.ids().columns().end() ? session.Literal(ids->tables(0)) : "NULL");
  }
  return transaction.Change(AsKeeper(session, sql));
}

Status ShowTable(SqlTransaction& transaction, const pb::Shared& shared, cluster::SharedParts& parts,
                 const Listing& listing) {
  const std::string name = NameOf(transaction.session(), shared);
  const Present* old = listing.Find(shared);
  if (old == nullptr) {
    const Present* retired = RetiredTableFor(shared, listing);
    SC_TRY(retired != nullptr ? HandOver(transaction, *retired, shared)
                              : CreateTable(transaction, shared));
  }
  const std::string held =
      SC_TRY(FillTable(transaction, name, shared, parts, old != nullptr ? old->label : ""));
  SC_TRY(LabelIds(transaction, shared));
  return Finish(transaction, shared, LabelOf(shared, parts) + held);
}

Result<bool> HasDependents(PostgresSession& session, const Present& view) {
  return SC_TRY(session.Run(std::format("SELECT shellcube.has_dependents({})",
                                        session.Literal(NameOf(session, view.names)))))[0][0] ==
         "t";
}

// A view is replaced in place if it can be, so that analysts' own views on it go on working. If
// there are none, one that a transaction holds gives way to a new one. Otherwise that transaction
// must end, and unless it `may_end_readers` this fails with kHeld.
Status ShowView(SqlTransaction& transaction, const pb::Shared& view, const std::string& label,
                std::uint64_t withdrawal_serial, const Listing& listing, bool may_end_readers) {
  const std::string remark =
      view.typed_ids().empty() ? "" : std::format("{}{}\n", kIdsAsOf, withdrawal_serial);
  PostgresSession& session = transaction.session();
  const Present* old = listing.Find(view);
  std::vector<const Present*> bases;
  for (const Present& retired : listing.retired) {
    if (WasSameObject(retired, view) && retired.MayBecome(view)) bases.push_back(&retired);
  }
  if (old != nullptr) bases.insert(old->is_needed ? bases.begin() : bases.end(), old);
  const auto make_of = [&](const Present* base, bool ends_readers) {
    return transaction.Try([&]() -> Status {
      if (old != nullptr && old != base) SC_TRY(Retire(transaction, *old));
      if (base != nullptr) {
        const std::string lock =
            std::format("ALTER VIEW {} SET (security_invoker)", NameOf(session, base->names));
        SC_TRY(ends_readers ? transaction.ChangeEndingReaders(lock)
                            : transaction.ChangeUnlessHeld(lock));
        if (base != old) SC_TRY(HandOver(transaction, *base, view));
      }
      return Finish(transaction, view, label + remark + SC_TRY(MakeView(transaction, view)));
    });
  };
  for (const Present* base : bases) {
    // If its meaning is the same, statements that are reading it must not fail.
    const bool must_stay = base->Is(label) || SC_TRY(HasDependents(session, *base));
    const Status made = make_of(base, must_stay && may_end_readers);
    // Release 0.4 widened its columns in place, and others' views have taken those types.
    if (!made && made.error().Is(kOtherColumns) && base == old && old->Is(label) &&
        old->is_needed) {
      return transaction.Change(
          Labelling(session, view, true,
                    std::format("{}{}{}", label, kStays, old->label.substr(label.size()))));
    }
    if (made || !(made.error().Is(kOtherColumns) || (made.error().Is(kHeld) && !must_stay)))
      return made;
  }
  return make_of(nullptr, false);
}

std::vector<std::string> NotesOfViews(const Listing& listing) {
  std::vector<std::string> notes;
  for (const Present& one : listing.in_use | std::views::values) {
    if (one.is_view) notes.push_back(one.label.substr(one.label.rfind('\n') + 1));
  }
  return notes;
}

}  // namespace

SharedFills::Labels LabelsOfLargeTables(const pb::Access& access,
                                        const cluster::SharedParts& parts) {
  SharedFills::Labels labels;
  for (const pb::Shared& shared : Shown(access)) {
    // The token tells it from the same rows in a later group of the same name.
    if (shared.shard() != 0)
      labels[cluster::SharedSubject(shared)] =
          LabelOf(shared, parts) + std::to_string(shared.token());
  }
  return labels;
}

Status RetireShared(SqlTransaction& transaction, const pb::Access& access,
                    const cluster::SharedParts& parts) {
  const std::vector<pb::Shared> all = Shown(access);
  const Listing listing = SC_TRY(ListShared(transaction.session()));
  for (const Present& old : listing.in_use | std::views::values) {
    const auto wanted = std::ranges::find_if(
        all, [&](const pb::Shared& shared) { return IsSameObject(shared, old.names); });
    if (wanted == all.end() || !old.MayBecome(*wanted)) {
      SC_TRY(Retire(transaction, old));
    } else if (wanted->name() != old.names.name() ||
               (!wanted->set_aside().empty() && !old.Is(LabelOf(*wanted, parts)) &&
                old.label != FormOf(*wanted))) {
      SC_TRY(HandOver(transaction, old, *wanted));
    }
  }
  return {};
}

Result<std::vector<Waiting>> ShowShared(SqlTransaction& transaction, const pb::State& state,
                                        cluster::SharedParts& parts, bool may_end_readers,
                                        Obstacles& obstacles) {
  const std::vector<pb::Shared> all = Shown(state.access());
  Listing listing;
  Obstacles failed;
  std::vector<Waiting> waiting;
  // Says whether anything has changed.
  const auto show = [&](pb::Shared shared, std::span<const std::string> notes) -> Result<bool> {
    const bool is_view = !shared.query().empty();
    if (is_view) ResolveView(shared, state, notes);
    const std::string label = is_view ? LabelOf(shared, MeaningOf(shared)) : LabelOf(shared, parts);
    const Present* old = listing.Find(shared);
    if (old != nullptr && old->Is(label) && !old->reads_earlier_table) return false;
    const Status shown =
        is_view ? ShowView(transaction, shared, label, cluster::WithdrawalSerial(state.access()),
                           listing, may_end_readers)
                : transaction.Try([&] { return ShowTable(transaction, shared, parts, listing); });
    if (is_view && !may_end_readers && !shown && shown.error().Is(kHeld)) {
      waiting.emplace_back(shared, /*is_held=*/true);
      return false;
    }
    if (Note(failed, cluster::SharedSubject(shared), shown)) return true;
    if (old != nullptr) SC_TRY(Retire(transaction, *old));
    return old != nullptr;
  };
  // A view may read others, which have to be made first, and made again if those are.
  bool has_changed = true;
  for (std::size_t pass = 0; pass <= 2 * all.size() && std::exchange(has_changed, false); ++pass) {
    listing = SC_TRY(ListShared(transaction.session()));
    const std::vector<std::string> notes = NotesOfViews(listing);
    failed.clear();
    waiting.clear();
    for (const pb::Shared& shared : all) {
      if (shared.shard() == 0) has_changed |= SC_TRY(show(shared, notes));
    }
  }

  for (const pb::Shared& shared : all) {
    const Present* old = listing.Find(shared);
    if (shared.shard() != 0 && (old == nullptr || !old->Is(LabelOf(shared, parts))))
      waiting.emplace_back(shared);
  }
  const auto group_of = [](const Waiting& one) { return one.shared.group(); };
  for (const pb::Shared& shared : all) {
    if (!shared.query().empty() && std::ranges::contains(waiting, shared.group(), group_of) &&
        failed.erase(cluster::SharedSubject(shared)) != 0)
      waiting.emplace_back(shared);
  }
  obstacles.merge(failed);
  return waiting;
}

Status ShowLargeTable(SqlTransaction& transaction, const pb::Shared& shared,
                      cluster::SharedParts& parts) {
  PostgresSession& session = transaction.session();
  Listing listing = SC_TRY(ListShared(session));
  if (listing.Find(shared) == nullptr && RetiredTableFor(shared, listing) == nullptr) {
    // After a crash, the files of a table that was never committed stay where no purge looks. So it
    // is first committed empty, and set aside.
    SC_TRY(CreateTable(transaction, shared));
    Present& empty = listing.retired.emplace_back();
    empty.names.set_group(shared.group());
    empty.names.set_name(SC_TRY(SetAsideForLater(session, NameOf(session, shared))));
    empty.label = std::format("{}{}{}", FormOf(shared), kWas, shared.name());
    SC_TRY(session.Run("COMMIT AND CHAIN"));
  }
  return ShowTable(transaction, shared, parts, listing);
}

}  // namespace shellcube::gateway
