"""Builds a line chart through Superset's API, as its web page does, and prints the data.

Run it with Superset's own Python. The arguments are the schema that holds `visits`, and a URL.
"""

import json
import sys

from flask_migrate import upgrade
from superset.app import create_app

schema, url = sys.argv[1:]
app = create_app()
with app.app_context():
    from superset import appbuilder, security_manager

    upgrade()
    appbuilder.add_permissions(update_perms=True)
    security_manager.sync_role_definitions()
    role = security_manager.find_role("Admin")
    security_manager.add_user("admin", "A", "B", "admin@example.org", role, password="secret")

client = app.test_client()
login = {"username": "admin", "password": "secret", "provider": "db"}
token = client.post("/api/v1/security/login", json=login).json["access_token"]
client.environ_base["HTTP_AUTHORIZATION"] = f"Bearer {token}"


def post(path, body):
    reply = client.post(f"/api/v1/{path}", json=body)
    assert reply.status_code < 300, reply.text
    return reply.json


database = post("database/", {"database_name": "shellcube", "sqlalchemy_uri": url})["id"]
listed = client.get(f"/api/v1/database/{database}/tables/?q=(schema_name:{schema})").json
assert "visits" in [table["value"] for table in listed["result"]], listed
dataset = post("dataset/", {"database": database, "schema": schema, "table_name": "visits"})["id"]


def metric(aggregate, column):
    column = {"column_name": column}
    return {
        "expressionType": "SIMPLE",
        "aggregate": aggregate,
        "column": column,
        "label": aggregate,
    }


month = {"columnType": "BASE_AXIS", "sqlExpression": "day", "label": "day", "timeGrain": "P1M"}
chart = {
    "columns": [{**month, "expressionType": "SQL"}, "clinic"],
    "metrics": [metric("COUNT_DISTINCT", "pid"), metric("SUM", "cost")],
    "filters": [
        {"col": "sex", "op": "IN", "val": ["F"]},
        {"col": "clinic", "op": "IS NOT NULL"},
        {"col": "day", "op": "TEMPORAL_RANGE", "val": "2023-06-01 : 2024-06-01"},
    ],
    "series_columns": ["clinic"],
    "series_limit": 3,
    "series_limit_metric": metric("SUM", "cost"),
    "row_limit": 10000,
}
request = {"datasource": {"id": dataset, "type": "table"}, "queries": [chart]}
(result,) = post("chart/data", request)["result"]
assert " JOIN " in " ".join(result["query"].split()), result["query"]
assert len({row["clinic"] for row in result["data"]}) == 3, result["data"]
for row in sorted(json.dumps(row) for row in result["data"]):
    print(row)
