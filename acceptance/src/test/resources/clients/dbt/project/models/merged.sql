{{ increment('merge') }}
