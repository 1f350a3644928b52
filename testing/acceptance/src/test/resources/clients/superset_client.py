"""Superset's web application, through its REST API in this process. It fails if anything is wrong."""
import io
import os
import pathlib
import sys

home = pathlib.Path(sys.argv[1])
(home / "config.py").write_text("SECRET_KEY = 'only-for-this-test'\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False\n")
os.environ.update(SUPERSET_HOME=str(home), SUPERSET_CONFIG_PATH=str(home / "config.py"))

from superset.app import create_app

app = create_app()
with app.app_context():
    from superset import appbuilder, db, security_manager

    # Far quicker than its migrations and `superset init`.
    from flask_appbuilder import Model

    Model.metadata.create_all(db.engine)
    security_manager.builtin_roles["Admin"] = [[".*", ".*"]]
    security_manager.add_user("admin", "A", "B", "admin@example.com", security_manager.add_role("Admin"), "password")

browser = app.test_client()


def api(path, **body):
    reply = browser.open("/api/v1/" + path, method="POST" if body else "GET", **body)
    assert reply.status_code < 300, (path, reply.text)
    return reply.json


token = api("security/login", json={"username": "admin", "password": "password", "provider": "db"})["access_token"]
browser.environ_base["HTTP_AUTHORIZATION"] = "Bearer " + token
uri = "postgresql://{PGUSER}:{PGPASSWORD}@{PGHOST}:{PGPORT}/{PGDATABASE}".format(**os.environ)
database = api("database/", json={"database_name": "lanternfish", "sqlalchemy_uri": uri, "allow_file_upload": True})["id"]
file = (io.BytesIO(b"id,team\n1,a\n2,a\n3,b\n"), "tickets.csv")
api(f"database/{database}/csv_upload/", data={"file": file, "table_name": "from_superset", "schema": "public"})

assert "public" in api(f"database/{database}/schemas/")["result"]
assert "from_superset" in [table["value"] for table in api(f"database/{database}/tables/?q=(schema_name:public)")["result"]]
columns = api(f"database/{database}/table_metadata/?name=from_superset&schema=public")["columns"]
assert [(column["name"], column["type"]) for column in columns] == [("id", "BIGINT"), ("team", "TEXT")], columns

sql = "SELECT ai_sentiment(team) AS mood FROM from_superset"
moods = api("sqllab/execute/", json={"database_id": database, "schema": "public", "sql": sql, "queryLimit": 2})["data"]
assert len(moods) == 2 and all(row["mood"] for row in moods), moods

dataset = api("dataset/", json={"database": database, "schema": "public", "table_name": "from_superset"})["id"]
query = {"columns": ["team"], "metrics": ["count"], "orderby": [["count", False]]}
chart = api("chart/data", json={"datasource": {"id": dataset, "type": "table"}, "queries": [query]})["result"][0]["data"]
assert chart == [{"team": "a", "count": 2}, {"team": "b", "count": 1}], chart
