{{ increment('delete+insert') }}
