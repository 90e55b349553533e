// Overwrites what PostgreSQL keeps of deleted shared rows, and of the statistics that quote them.
//
// VACUUM leaves their bytes in a page's free space, and VACUUM FULL would have to wait until nobody
// reads the table. This holds up no reader. See docs/guide/groups.md.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Gives the last transaction whose deleted rows were spared because a snapshot may still read them,
// or InvalidTransactionId. Those after `up_to` don't count, if that is valid.
TransactionId WipeDeleted(TransactionId up_to);

}  // namespace shellcube::postgres
