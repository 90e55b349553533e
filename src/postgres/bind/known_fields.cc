#include "postgres/bind/known_fields.h"

namespace shellcube::postgres {
namespace {

// PostgreSQL's equal() is generated from the struct, so it compares every field that has a meaning.
template <auto... kFields, class T>
bool HasOnly(T node) {
  ((node.*kFields = {}), ...);
  T blank{};
  NodeSetTag(&blank, nodeTag(&node));
  return equal(&node, &blank);
}

}  // namespace

bool IsKnownSubquery(const Query& query) {
  using Q = Query;
  return query.commandType == CMD_SELECT &&
         HasOnly<&Q::commandType, &Q::querySource, &Q::canSetTag, &Q::isReturn, &Q::hasRowSecurity,
                 &Q::hasRecursive, &Q::stmt_location, &Q::stmt_len, &Q::constraintDeps, &Q::rtable,
                 &Q::rteperminfos, &Q::jointree, &Q::targetList, &Q::hasSubLinks, &Q::hasAggs,
                 &Q::hasGroupRTE, &Q::groupClause, &Q::groupDistinct, &Q::havingQual,
                 &Q::hasWindowFuncs, &Q::windowClause, &Q::hasDistinctOn, &Q::distinctClause,
                 &Q::sortClause, &Q::limitOffset, &Q::limitCount, &Q::limitOption,
                 &Q::setOperations>(query);
}

bool IsKnownRoot(const Query& query) {
  Query rest = query;
  rest.cteList = rest.groupingSets = NIL;
  rest.hasModifyingCTE = rest.hasTargetSRFs = false;
  return IsKnownSubquery(rest);
}

bool IsKnown(const RangeTblEntry& entry) {
  using E = RangeTblEntry;
  return HasOnly<&E::alias, &E::eref, &E::rtekind, &E::relid, &E::inh, &E::relkind, &E::rellockmode,
                 &E::perminfoindex, &E::subquery, &E::security_barrier, &E::lateral, &E::inFromCl,
                 &E::enrname, &E::enrtuples>(entry);
}

bool IsKnown(const Aggref& call) {
  using A = Aggref;
  return HasOnly<&A::aggfnoid, &A::aggtype, &A::aggcollid, &A::inputcollid, &A::aggargtypes,
                 &A::aggdirectargs, &A::args, &A::aggorder, &A::aggdistinct, &A::aggfilter,
                 &A::aggstar, &A::aggkind, &A::aggno, &A::aggtransno>(call);
}

bool IsKnown(const WindowFunc& call) {
  using W = WindowFunc;
  return HasOnly<&W::winfnoid, &W::wintype, &W::wincollid, &W::inputcollid, &W::args, &W::aggfilter,
                 &W::winref, &W::winstar, &W::winagg>(call);
}

bool IsKnown(const WindowClause& window) {
  using W = WindowClause;
  return HasOnly<&W::name, &W::refname, &W::partitionClause, &W::orderClause, &W::frameOptions,
                 &W::inRangeAsc, &W::inRangeNullsFirst, &W::winref, &W::copiedOrder>(window);
}

}  // namespace shellcube::postgres
